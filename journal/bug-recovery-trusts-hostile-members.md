# Hostile members could make a recovery discard a receipt

**Found** by a model that read the code.

**Cause.** `service recover` assumed that at most n - q of a receipt's signers deny it. With 13 domains, four members of seven can be hostile.

**Fix.** The command also keeps a height that q - f members, and at least one, have signed or may have signed. `ReceiptHeightsTest.aHeightIsKeptIfFHostileMembersCanCompleteItsReceipt` failed without it.

**Cost.** Where q is at most f + 1, a divergence or one unreachable member now needs `--trust-members`.

**Open.** A captured group can get a receipt without any correct member, and deny it. Ruling that out takes durable records and fences at every host, which were not attempted.
`aHeightIsKeptIfACapturedGroupDeniesItsReceipt` is an expected failure.
