# The depth limit depends on a library's cache

A model found it while testing real processes. A jar read a chain of 70 types with a static Jackson `ObjectMapper`. An earlier request had
cached the inner 35. A member that had restarted since exceeded the depth limit of 256 alone, and its domain was excluded.

**Cause.** The calls that fill a cache are charged to the request that makes them, and caches differ between hosts.

**Fix.** The limit is 32,768. With the meter of 0.2.0, a 1 MiB stack held at most 29,482 frames of a method without arguments (10,714 interpreted).
Under containment version 1, `MeteredService` runs each call on a thread with a 128 MiB stack. Version 0 stays on the caller's thread.
The first attempt failed the tests at the allocation limit: each `finally` block of a recursion got an error with a stack trace. Now only the first 64 do.

**Tests.** In `ServiceContainmentTest`, the former expected failure is the first case of `aCacheDoesNotChangeARequestThatFitsTheDefaultStack`.
The finder's reproduction script exits 0, as do those of the [recursion](recursion-depth.md) and the [lazy streams](lazy-stream-recursion.md).

**Cost.** On a busy machine, an empty call took 38 to 89 µs with the thread switch, and 1 to 5 µs under version 0.
An infinite recursion that allocates more than 8 KiB a frame (less with a heap below 1 GiB) now reaches the allocation limit first, which stops its object.
The limit of 256 rejected it. Signing a rejection there would make a result depend on the host. Arrays and [sized JDK calls](jdk-allocation.md) reach the step limit first. So do [large strings](indirect-sized-calls.md).

A cache still decided a request near the new limit, until a [later fix](cache-near-limit.md).
