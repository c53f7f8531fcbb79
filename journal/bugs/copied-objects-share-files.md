# After disk replacements, a full history deleted recent changes before older ones

**Found by** a model that replaced four disks, and then let the histories exceed their share. `changefeed --since` printed 0 of the newest 2,025 changes, although older ones of another object remained. I had predicted that by reading, and left it.

**Cause.** Objects are copied in turn, so each copied file mixed blocks of very different ages. Files are deleted whole, in the order of their newest blocks.

**Fix.** Each object's copied blocks have files of their own. Together, the open ones take about a sixteenth of the capacity.

| option, compared on paper | verdict |
|---|---|
| Files by relative age | A history that is short beside its age still falls into one class |
| Always copy the newest missing block of all objects | An object could then show no progress for minutes, and waits would take its holder for faulty. It does not help objects that arrive one after another. |

**Test.** `ChangeStoreTest.objectsThatAreCopiedInTurnLoseTheOldestBlocksFirst` fails without the fix. With it, the finder's script passed in one run.

**Cost.** A write syncs one file for each object that is being copied, and a new disk gets at least one file for each object with a history.
