# Readiness ignored a holder at once when its report was missing

**Found by** a model, reading. Another reproduced it with a scripted log and scripted holders. It was not run on real processes.

**How it showed.** A restarted host had polled seven holders for 12 s. Four were complete, and five were needed. The other three then answered without a report of the object, and the host was ready without the usual wait of four requests. No lost change was shown.

**Cause.** `ChangeStatusPoller` had one count of requests for each holder, which included those that the holder had answered with a report. So after 8 s of polling, a missing or expired report delayed nothing.

**Fix.** It counts, for each holder and object, only the requests that it sends while the report is missing. A report does not reset the count, or hostile holders could omit theirs in turn for ever. So a holder whose reports are missing repeatedly is still ignored after four such requests in all.

**Test.** `ChangeReadinessTest.answeredRequestsDoNotShortenTheWaitForAMissingReport` failed without the fix. `holdersThatOmitTheirReportsInTurnCannotProlongTheWait` checks the bound.
