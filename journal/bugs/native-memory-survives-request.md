# An `Inflater` or a direct buffer in a field survived its request

**Found** by a model at 28c914b2, on five managers. After one malformed request, a jar's reused `Inflater` refused valid data. A host whose service process restarted accepted it, and its domain was excluded.

**Cause.** `HeapSnapshot` restored the Java fields, but not the native memory that they refer to. After `end()`, it even restored the address of the freed stream.

**Fix.** `NativeSnapshot` copies the bytes of each direct buffer. It [restores each zlib stream](zlib-dictionary-reset.md) after each call. If a call has freed a stream, the instance is dropped.
Heights of 0.4.0 replay without it.

**Test.** `ServiceIsolationTest`: three cases of `eachRequestStartsFromTheInitialState`, a closed `Inflater`, and a `Deflater` under containment version 2.

**Cost.** A copy of each direct buffer on the heap, which is written back after each call. Not timed.

## What remains

By reading, and only before containment version 3, which refuses it: the memory of `java.lang.foreign`.
