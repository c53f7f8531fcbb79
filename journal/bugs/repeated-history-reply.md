# A repeated page of the management history counted as invalid

**Found by** a model: most hosts that started with an empty disk counted 1 to 5 `invalid_messages`.

**Cause.** A standby asks another host before the first one's reply has arrived. `HistoryStore.fillGap` required each reply to begin at the end of the gap, which the first reply had moved. No record was lost.

**Fix.** It skips the records above the gap, which it has, and verifies the rest as before.

**Test.** `HistoryStoreTest.aRepeatedOrOverlappingReplyIsValid` fails without the fix.
