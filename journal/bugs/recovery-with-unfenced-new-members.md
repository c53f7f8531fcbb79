# A recovery discarded a write that new members signed after its preparation

**Found** by a model that read the code, and reproduced by another on real processes, twice in two runs. One request faulted four slow hosts, and their replacements executed it.
`service recover` fenced the former members, could not fence the healthy new ones, and wrote a change all the same. A write then got a receipt, and the change discarded it.

The runs had a `checkpoint_interval_ms` of 120,000. The command must precede the new view's first height, and the submission its first certified checkpoint. With the default, that leaves a few seconds.

**Cause.** `ReceiptHeights` judged each existing height by its own view. An abandonment also covers the heights that are ordered until it is applied, and nothing judged those if the current view had no height yet.

**Fix.** The same rule judges the current view's future heights, which only its unfenced members can sign. If they may complete a receipt, nothing is abandoned. A view without a quorum is exempt:
it orders no request, and a join invalidates the change.

**Test.** Three cases of `ReceiptHeightsTest.nothingIsAbandonedWhileNewMembersCanSignALaterHeight` failed without the fix. The reproduction script exits 0: the command refuses, and the write stays.

**Cost.** If the new members fail too, the command refuses until they can be fenced. It already did so from their view's first height.
