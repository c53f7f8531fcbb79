# A restored cluster never read its state files again

**Found by** a model, on real processes. The managers of a restored cluster started while an object's state files were still being copied. Its members stayed `transferring` until they were restarted.

**Cause.** `BaseStateLoader` turned an unreadable file into a download, and never returned to the file. All sources were downloading too.

**Fix.** While such a download gets no chunk, the host checks the file's first chunk every 10 s, and imports the file if that is valid.

**Cost.** A file with a valid first chunk and a damaged later one is imported up to that chunk every 10 s, while no peer has the state.

**Test.** `SourcesTest.membersReadAStateFileThatArrivesAfterTheirStart` failed without the fix.
