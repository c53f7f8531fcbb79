# Two ways to hide a lost disk

**Found by** models, testing real processes. After three of four hosts had lost their disks, the log restarted from genesis and certified `NOT_FOUND` for a registered prescription. It should have stalled.

| trigger | cause | fix |
|---|---|---|
| `init-host` rebuilds a directory from a saved key | It always wrote `first-start` | `keygen` writes `FILE.unused`. `init-host` deletes it, and writes `first-start` only if it was there. |
| A stop during the first start on an empty disk | The new stores were durable before the record of the loss | `stores/lost` appears with the stores, and is deleted once the writes of the host's start are synced |

A mandatory option would have broken the documented installation. A flag inside the key file would return with every saved copy of the key.

**Cost.** A key from 0.2.0's `keygen`, or one that was moved without its marker, needs `init-host --first-start`. Keys of clients and operators get a marker that nothing reads.
**Limit.** Restoring an unused copy of the directory still hides the loss, as any old disk does. [A leftover marker](leftover-key-marker.md) did too.

**Tests.** `InitHostTest.onlyTheFirstDirectoryOfANewKeyIsAFirstStart` and `DataDirectoryTest.anInterruptedStartReportsTheLossAgain` failed without the fixes. The helper of `DataDirectoryTest` now
acknowledges a loss, as a manager does. The finders' three reproduction scripts pass at bce0f564.
