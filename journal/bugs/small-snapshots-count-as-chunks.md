# A restart with small objects made spares resign

**Found by** a model, reading the code. It was shown in the replica's tests.

**Cause.** A copy that was not loaded yet counted as whole chunks of 512 KiB. Small states thus seemed to exceed the state memory until they were loaded.

**Fix.** The last chunk counts with its stored size. A size in the manifest was rejected, because existing snapshots lack it.

**Test.** `HostResourceTest.aSpareBesideSmallStatesSurvivesARestart` failed without the fix.

**Cost.** One more read of one chunk for each unloaded copy.
