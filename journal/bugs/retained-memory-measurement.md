# `LargestMessageTest` failed now and then

**Found by** a model, in a full run of the unit tests: 33.6 MB retained, against a limit of 25.2 MB.

**Cause.** The measurement, not the product. The heap's current usage includes a new allocation buffer, and the serial collector leaves dead space in three of four full collections. A frame of two bytes seemed to retain 11 MB. Reading the usage at the end of one collection, the first attempt, still gave totals from -10.9 to 1.5 MB.

**Fix.** The least usage at the end of four collections. The three cases then measure 1.5 MB, 8 KB and 576 bytes. The limit is unchanged.
