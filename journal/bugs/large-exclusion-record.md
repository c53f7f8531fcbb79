# `verify` refused the exclusion record of an aged cluster

**Found by** a model, testing real processes (one run). After 320 epochs of about 3,900 hosts, `evidence export` wrote a valid record of 145 MB, and `verify` refused it as larger than 128 MiB.
After 13 epochs the record verified.

**Cause.** An exclusion record has the complete membership of every epoch, and only `verify` limited its size.

**Fix.** `verify` reads any file up to protobuf's limit of 2 GiB. The record still grows with the number of epochs times the number of hosts, and is verified in memory. Deltas would need a new format.

**Test.** A case of `OfflineCommandsTest` failed without the fix. The finder's record now verifies; the whole script was not run again.

**Cost.** `verify` needs memory for the whole record. That was not measured.
