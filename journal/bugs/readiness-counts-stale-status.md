# Readiness counted a holder's outdated report

**Found by** a model, reading. Another reproduced it with a scripted log and scripted holders. It was not run on real processes.

**How it showed.** Four of seven holders reported a complete change history, and five were needed. One of them stopped answering, as during the replacement of its disk, and another finished. The restarted host became ready with four complete holders, while two were still copying.

**Cause.** `ChangeStatusPoller` kept each holder's last report for ever: while the holder was silent, and while readiness waited for something else and did not poll.

**Fix.** A report of a finished history counts for 5 s. A report of copying does not expire, because a holder without a report is ignored after four requests.

**Test.** Two tests of `ChangeReadinessTest` failed without the fix.

**No lost change was shown.** The finder expected one if disks are replaced in a sliding window. By argument, that needs more than f hosts that are unready or faulty at once. Of the ready hosts, take the one that started last. Every report that it counted is from after its start, so a holder that has been emptied since is still unready. At most f of the f + 2 holders are therefore missing. The same argument covers the 5 s, and an object that stays marked as stored. It does not cover a wait that ends because no holder is copying.
