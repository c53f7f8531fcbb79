# One resignation voided a signed recovery

**Found by** a model, reading 0.4.0. A hostile member resigned while operators signed the change of `service recover`, and the log refused it.

**Cause.** The change named one view, because a new member has no fence and can sign.

| option | result of the argument |
|---|---|
| Accept later views that only lack members | A learner is promoted in the commit of the resignation |
| Accept later views that have ordered no request | Fenced members still vote, so any client voids the change |
| **Also list the fenced copies, learners included, and how many others a view may have** | Built |

**Fix.** `RecoveryViews`, from protocol version 5. The command computes the limit by the rule that it applies to the present view. An entry names its host, so a hostile host cannot declare another's copy fenced. The log counts domains, so one domain's repeated returns count once.

The first version also accepted the views after a restart of more than f domains, whose disks can predate their fences. `ServiceFaultTest.aChangeFromBeforeARestartOfMoreThanFDomainsIsRefusedAndLosesNoWrite` caught that, and such a change is refused again.

**Unfenced members.** Where q is at most f + 1 the limit is 0, unless operators pass `--trust-members`. A hostile domain that becomes a member with an unfenced id then still voids the change, because it cannot be told from a correct one that can sign. Operators prevent that with a [freeze](recovery-of-captured-groups.md#the-freeze), under which no member signs and views do not matter: `RecoveryChangeTest.aNewUnfencedMemberVoidsNoRecoveryOfAFrozenObject`.

**Tests.** `RecoveryChangeTest.oneResignationVoidsNoSignedRecovery` was the expected failure, and is unchanged. `aLaterViewThatOrdersARequestNeedsFencedMembers` and `ReceiptHeightsTest.laterViewsMayHaveTooFewUnfencedMembersForAReceipt` have the limits.
