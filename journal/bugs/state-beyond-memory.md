# Two ways past the state memory

**Found by** models, reading the code. Neither was shown on real processes.

**A retired copy** is loaded beyond the limit while its group lacks a quorum, even if spares use the memory that it needs. Spares now resign for it.
`HostResourceTest.aSpareYieldsItsMemoryToTheOnlySourceOfAnotherObject` failed without the fix.

Beside members it still exceeded the limit, until a [later fix](only-source-exceeds-memory.md). Refusing to load it was rejected on paper, because its object would stay down. Serving it from disk needs a replay without a loaded state.

**A restore** of a state above every host's limit was accepted, and each candidate then resigned. The resignations are right, because such a state can exhaust the heap.
Hosts now report their limit, and `restore objects` refuses unless a quorum of domains may have the memory. `RestoreMemoryTest` covers the new check, not the command. A model later disabled the check, and the test failed.

**Cost.** One field of `HostStatus`, which 0.2.0 ignores. `restore objects --discard-members` now queries the hosts too.
