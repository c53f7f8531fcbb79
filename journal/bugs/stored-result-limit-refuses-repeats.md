# The limit on stored results refused repeats

**Found by** a model, testing. One client's keyed reads filled an object's share. Another client's repeats failed until its key expired, and the request executed again.

**Cause.** `StoredResultLimit` treated a repeat like a new request, although it stores nothing.

**Fix.** Proposers and voters exempt a request whose id is stored until its deadline. The current log time would not do: an entry could expire before the execution, and be replaced by a larger one.

**Test.** `StoredResultLimitTest.aRepeatGetsItsStoredResultWhileNewRequestsAreRefused`. The finder's reproduction script passes.

**Cost.** One lookup for each request, only while memory is short. One client could still get the new keyed requests of others refused, until a [later fix](one-client-fills-stored-results.md).
