# Read errors of 4 s stopped an object until a restart

**Found by** a model, on real processes: two of four hosts got EIO for 4 s. Both marked their copies as damaged and resigned, and new copies did not fit beside the old.

**Cause.** `CopyScrub` never looked at a damaged copy again. Such a copy is not reusable, and cannot be deleted while its group has no quorum.

**Fix.** A damaged copy reads its first damaged position every 2 s. If that succeeds, a full pass replaces the verdict. A candidate whose imports fail then takes over the old
copy, which it previously did only during a download. Two related mistakes were found by reading:

- An unreadable group of the newest version failed the reads of older versions. The lookup now tries all of them.
- A copy whose snapshot was just being opened again counted as reusable, and ended a stalled download, although the opening could still fail.

**Wrong guess.** Clearing the verdict did not suffice. With a full disk, the candidate spends nearly all its time waiting for the next attempt, where no rule examined it.

**Tests.** `DiskFaultTest.copiesServeAgainWithoutATransferAfterAllOfThemCountedAsDamaged` and `FilePageStoreTest.aDamagedGroupOfTheNewestVersionDoesNotHideAnOlderOne`.

**Cost.** One read every 2 s for each damaged copy. Those reads do not count in `cordon_page_errors_total`.
