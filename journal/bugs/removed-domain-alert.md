# A removed domain kept its exclusion alert

**Found by** a model, reading. `CordonDomainExcluded` could never clear after `remove_domain` of the excluded domain, and so would hide the next exclusion.

**Cause.** A removed domain keeps its exclusion in the membership, and `cordon_excluded_domains` counted it.

**Fix.** The gauge omits removed domains.

**Test.** `ClusterGaugesTest` failed before the fix. It was not run on real processes.

**Cost.** None known.
