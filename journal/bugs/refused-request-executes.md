# A request that was refused for a revoked key executed

A model found it while testing real processes. Operators restored a replaced key while one connection was delayed. Of 30 claims
that got `may_have_executed: false`, 27 were approved afterwards.

**Cause.** The client turned q uncertified rejections into `Refused` if the key was invalid at that moment. Operators can make any
key valid, and a delayed copy lives until its deadline.

**Fix.** `RevokedKeyFilter` refuses only before signing, after a fresh state confirms the revocation. A request that was sent
stays `Unknown`. The gateway follows operator changes, so it normally knows before it sends. `cordon request` waits for a
certified state after the deadline, and reports a refusal only if the client's entry did not change in between.

**Alternatives.** Forbidding the reuse of keys in the log was not built: it needs a table that only grows, and does nothing for a
key that is about to be enrolled. The first version left `cordon request` with `Unknown` for a key that was revoked long before,
which `bin/upgrade-trial` would have rejected.

**Test.** `CordonClientTest.aReplacedKeyIsRefusedOnlyIfItsRequestWasNotSent` failed before the fix. The finder's reproduction
script exits 0.

**Cost.** A gateway downloads the history after every operator change, not only after enrolments. `cordon request` with a revoked
key can take its whole timeout. A Java client's first such request is `Unknown`.
