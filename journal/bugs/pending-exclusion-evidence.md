# A pending exclusion outlived its evidence

**Found by** a model, testing real processes. An exclusion waited behind the alarm while operators rotated the keys of all correct hosts. It then took effect,
and no host could export its record.

**Cause.** The corroborations stayed in the log, but only the original accuser offered the evidence to new hosts. A verifier also kept corroborating after the standbys
that had stored its evidence were replaced.

**Fix.** A corroboration [counts only in its epoch](stale-corroborations.md), and a domain repeats it only once a majority of its current standbys stores the evidence.
That alone would let the liar stay. So during the alarm every standby that stores the evidence also offers it. The first version did that only when the standing changed,
which missed a standby that got the evidence later.

**Cost.** During an alarm, each standby sends one offer to each domain every 5 s.

**Tests.** Both tests of `PendingExclusionTest` failed without the fix. The finder's script passes at e72bfa38.
