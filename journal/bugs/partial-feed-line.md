# A change was lost in a partial output line

**Found by** a model that tested the real programs. A full disk cut a line of `changefeed --cursor F >> FILE`. The next run appended to it, so one change had no valid line.

**Cause.** Nothing looked at the end of the file.

**Fix.** `PartialLine` truncates an unterminated change if a stored cursor will repeat it. Any other unterminated text only gets a line feed, because it may be the user's. So does a file that the process cannot read. Terminating every such line was rejected, because `jq` stops at the malformed one.

**Test.** `PartialLineTest`, which tests the new class. The failure itself was seen only with a full tmpfs.

**Cost.** None.
