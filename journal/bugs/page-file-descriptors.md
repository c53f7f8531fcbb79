# Open page files used up the descriptors

**Found by** a model, on real processes: with 64 copies and 1,024 descriptors, all four hosts reached the limit within seconds of each other, and the log stalled. After a
restart, failed opens made intact copies count as damaged.

**Cause.** `DirectoryFiles` kept each file open until its deletion, and a copy has about 20 segments.

**Fix.** `ChannelCache` keeps at most a quarter of the process's limit open, for all page stores and the change history, and closes the least recently used. A file stays open
while a thread uses it, and from a write to its sync: Linux can drop the writeback error of a file that nobody has open. An open that fails closes 16 idle files and is
repeated, so that sockets that exhaust the limit do not make pages unreadable.

**Test.** `DirectoryFilesTest` counts the process's descriptors.

**Cost.** Two acquisitions of one lock for each read or write. Above a quarter of the limit, which is about 800 copies with the systemd unit, a read can need an `open`.
