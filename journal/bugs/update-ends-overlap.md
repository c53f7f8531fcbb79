# An update after a rotation ended its overlap

**Found by** two models, on real processes. One change rotated a client's key and then set its rate limit. The previous key got 403 at once, instead of after 7 days.

**Cause.** The log derives the end of the overlap, so the `put_client` that followed had none.

**Fix.** An update that keeps the previous key amends the rotation, as it amends an enrolment.

**Test.** `ChangeReaderTest.anUpdateAfterARotationKeepsItsOverlap` failed without the fix. Both finders' scripts pass.
