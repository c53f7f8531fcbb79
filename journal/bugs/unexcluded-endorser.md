# One forger of a receipt was not excluded

**Found** in the attack matrix at 4e09295b: captured `forge-receipt` excluded five domains of six.

**Cause,** from the code; the run's receipt was not kept. The harness expected too much. The forger signed with q = 5 member keys, and the sixth colluder only endorsed,
with replica id 0. Such a signature is no evidence.

The product had a gap too. A further member's or a learner's endorsement has a replica id, and is evidence. But the client removed all endorsements from its sample,
hosts read none, and only members were asked, so a group without a correct member was never audited.

**Fix.** The sample of a receipt with too few domains keeps its valid endorsements that have a replica id, hosts dispute them, and the learners are asked too.
The forger signs as a correct host would.

**Test.** `LearnerAttackTest.oneWrongReceiptExcludesTheReplicasThatEndorsedIt`. While hosts ignored the endorsements, its five cases with a hostile learner failed.

**Limit.** A liar can still endorse with replica id 0. That leaves no evidence, and gains it nothing else: f domains complete no receipt.
