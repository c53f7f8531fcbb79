# Two commands could use one cursor

**Found by** a model, reading `changefeed`. Overlapping runs, as from a timer, repeated lines, and one could truncate a line that the other was writing.

**Cause.** Nothing locked the cursor.

**Fix.** `CursorLock` locks a file beside the cursor's target before the cursor is read.

**Test.** `ConsumerFaultIT.aCursorThatIsInUseIsRefused` fails without the fix.

**Cost.** An empty hidden file stays beside each cursor.
