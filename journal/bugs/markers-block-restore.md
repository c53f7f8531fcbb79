# One member could keep operators from restoring an object

A model found this by reading the ordering code. It was not shown on real processes.

**Cause.** A restore had to name the object's exact height. A member can have a header marker ordered every 4 s, also in a group without a
quorum, so a hostile one could outdate each restore while operators signed it.

**Fix.** From protocol version 3, a restore stays valid if only markers follow its `expected_height`. They hold no request.
Refusing markers without a quorum was rejected: liars could then resign to prevent the proof about a height that was never ordered.

**Test.** `RestoreMarkersTest.aMarkerDoesNotOutdateARestore` failed with "object 0 is at height 2, expected 1". Its other cases check what is still rejected.

**Cost.** The commands cannot tell markers from other entries, so it is now the log that rejects an outdated restore, after its submission.
