# Two commands could use one cursor

**Found by** a model, reading `changefeed`. Overlapping runs, as from a timer, repeated lines, and one could truncate a line that the other was writing.

**Cause.** Nothing locked the cursor.

**Fix.** `CursorLock` locks a file beside the cursor's target before the cursor is read.

**Test.** `ConsumerFaultIT.aCursorThatIsInUseIsRefused` fails without the fix.

**Cost.** An empty hidden file stays beside each cursor.

**The manual's pipeline had the same fault.** Another model found it, on real processes. The command's lock ends with the command, before its reader and the `mv`. A second run that failed then had its `next.cursor` committed by the first, and 10 of 20 changes were never billed. The whole recipe now runs under `flock`. `ConsumerFaultIT.theManualsPipelineRefusesAnOverlappingRun` failed with the earlier recipe, and the finder's script passes.
