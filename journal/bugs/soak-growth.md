# Heap and descriptors grow in the soaks (open)

**Found by** a model, in one run of each soak at 061ed997, on eight cores and 32 GiB. They had last run before states were on disk.

**How it showed.** `soak` certified 107,839 of 108,000 requests, and read all writes back, with no violation. Resident memory and disk use were within their limits. One of six long-lived hosts exceeded the limit for its live heap, with 11.1 MiB against 8. One exceeded the new limit for descriptors, with 35 against 32.

In `soak-compaction`, a long-lived host's live heap rose from 107 to 352 MB in the last 20 minutes, while its states grew from 12 to 37 MB. Byte arrays had 273 MB, and there were 198,000 `Page` objects. Its descriptors varied between 233 and 353, and its data took 168 MB of a disk of 344 MiB. That disk was sized for states of 30 MiB.

**Cause.** Not established. The [caches](../../docs/page-store.md#caches) may take 12% of the heap, which is far more than this on such a machine, so they may only be filling. A leak is not ruled out.

**Next.** Repeat the soaks with a heap so small that the caches are full within the first third, and find what retains those arrays. No limit was changed.
