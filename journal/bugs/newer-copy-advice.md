# The procedure for a lost object did not save its newest copy

**Found** by a model, testing. `restore objects` refused a backup because a host had a newer copy, and advised the command that had written that backup. The remaining advice, `--discard-members`, lost 46 writes.

**Cause.** Without `--source`, a backup prefers the settled checkpoint, because no certificate covers a later state.

**Fix.** The refusal gives the command with `--source` and those hosts, and so does the runbook. Which hosts to trust remains the operators' decision.

**Test.** `NewerCopiesTest` fails without the fix. The finder's reproduction script follows the former procedure whatever the refusal says, including `--discard-members`, so it still exits 1. Its control, which is the new procedure, exits 0.

**Cost.** No format or protocol changes. The saved copy is uncertified, so its restore needs `--allow-uncertified`.
