# One lost object blocked the restore of all others

A model found this by reading. If a cluster could not be repaired and one object was in no backup, none of the saved objects could be exported or restored.

**Cause.** `export`, `spec export` and `restore cluster` read every object, and rightly refuse an incomplete backup. Operators had no way to accept the loss.

**Fix.** `--lost-object` names the objects to give up. It is refused for an object that the backup has, so a wrong number discards nothing.

**Test.** `LostObjectTest` failed before the fix. It uses the backup that release 0.1.0 wrote.

**Cost.** None; no format changes.
