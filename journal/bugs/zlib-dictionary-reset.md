# A zlib dictionary from a jar's constructor was reset

**Found** by a model. It is a regression of e7a48a52, in no release. A jar that set a dictionary in its constructor could not inflate its stored values, so reads of confirmed data got certified rejections.

**Cause.** The [fix for native memory](native-memory-survives-request.md) reset each stream, where it had to restore it.

**Fix.** The patched `Inflater` and `Deflater` report each reset, dictionary and use. After a call that changed a stream, `ZlibStream` resets it, and sets the level and the dictionaries that the initializers left.
A stream that they left in the middle of its data is not touched, and a call that changes it drops the instance. Heights of earlier releases replay as before, without any of this.

**Options.** Recording every native call would also cover partial streams, but an initializer that reads a resource byte by byte would record millions. The JDK does not expose `inflateCopy`.

**Tests.** `ServiceIsolationTest.anInflaterStartsEachRequestWithTheDictionaryOfItsInitializer` and `aDeflaterStartsEachRequestWithTheDictionaryAndLevelOfItsInitializer`. All six cases failed without the fix.

**Cost.** Two more patched classes, and a copy of each dictionary. A jar whose requests use a partial stream runs its initializers for each of them. Not timed.
