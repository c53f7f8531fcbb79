# Client changes during an outage made intact disks unusable

**Found by** four models independently, testing real processes. Five to eight client changes while an object's hosts were down left it without members.

**Cause.** A replay needs the configuration of each entry since the copy's snapshot. Only the log held configurations, and it discarded them by certified checkpoints, which are newer than snapshots.

**Fix.** `ConfigStore` writes each configuration to the log store before a copy can use it, so the sync before a signature covers it. A host that never saw one asks a standby of its
domain, whose `ConfigServer` rebuilds it from the management history. The request has the entry's log time, so the standby need not hash every version. This also repairs directories of 0.2.0.

| rejected by reasoning | why |
|---|---|
| A new table | 0.2.0 refuses such a store, so nobody could go back. It deletes the partition that is used instead. |
| Whole configurations for each copy | 520 KB for each version and copy, with 9,000 clients |
| Retention in the log until every holder has a snapshot | One absent host would make the cluster state grow without bound |
| Fetching from the group | Under 0.2.0 no holder has it |

**Cost.** A whole configuration on disk for each 256 changes, while an entry names one of them. Two feed messages, which 0.2.0 ignores.

**Tests.** Two tests of `ClientChangeTest` failed without the fix: one drops the standbys' answers, and one erases the stored configurations. `ConfigStoreTest`, `ConfigServerTest` and `ConfigRetentionTest`
cover the parts. The finders' five scripts pass at 42cf2cbd or earlier, also with one host down. The real 0.2.0 build lost an object in this way; 287a958c read it back 15 s after the upgrade began,
and 0.2.0 read it again after a downgrade. 100 durability seeds passed in a build that retained no earlier configuration in the log, cached one, and had segments of two.

**At scale.** Six managers with 1 GiB heaps on four shared cores, 300 objects of 3, 9,000 enrolled clients, 10,000 changes under light load. All replica hosts were down for 300 changes, and then fetched 17
configurations each. After SIGKILL of all managers, all 2,857 certified writes read back, and `backup` succeeded. A replica host's log store had 16 MB at change 9,500.
