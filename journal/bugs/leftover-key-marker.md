# A key's leftover marker hid a lost disk

**Found by** a model, on real processes. Hosts moved their keys into the directories from `init`, as the manual allows, which left `host.key.unused` behind. After three of four had lost those directories and put their saved keys back, `init-host` declared a first start, and a registered prescription got a certified `NOT_FOUND`.

**Cause.** The marker named only the public key, and only `init-host` deletes it.

**Fix.** It also names the key file's inode and change time. A move, a copy or a restore voids it, also one that restores the marker. A marker of an earlier release is void, because those are the ones that were left behind.

**Rejected.** The inode and the birth time survive a move there and back. Asking the cluster fails when it matters: it is down.

**A copied key.** Another model found by reading that an operator who copies the key into the directory, where the manual says to move it, keeps an untouched key with a valid marker. The marker now has the key's access time too. If that has changed, `init-host` refuses and asks, because a backup reads the key as well. `InitHostTest.aKeyThatWasCopiedIntoItsDirectoryIsNoFirstStart` failed without that. The manager cannot delete the marker instead: it does not know the path, and earlier releases refuse a key file with a further field.

**A failed call hid the copy.** A model showed with the real command that after a failed `init-host`, a copy went unnoticed, and a confirmed write then read back as absent. The call's own read had put the access time after the modification time, so `relatime` did not update it for 24 hours. `init-host` now sets it back before it renews the marker. The second case of that test failed without this. `aFailedCallKeepsTheFirstStart` had never reached the key, because its paths were not substituted; it does now.

**File systems that hide a copy.** Under `noatime` a copy left no trace. `init-host` now copies a temporary file beside the key, and asks for `--first-start` if that leaves the access time unchanged. Testing only the command's own read of the key was the first idea, and too weak: `cp` also leaves no trace on XFS, where it clones the file, and on an overlay. With the real command, the refusal agreed with the trace of `cp` on ext4, tmpfs, tmpfs with `noatime`, XFS and an overlay. `InitHostTest.aKeyThatWasCopiedUnderNoatimeIsNoFirstStart` failed without it. The Ansible role passes the option with `cordon_first_start`, which was run with a mock launcher.

Always requiring `--first-start` was rejected. It would be in every installation script, and so in the command that rebuilds a host, where it hides the loss on every file system.

**What remains.** A program that avoids the update on purpose, with `O_NOATIME` or from a snapshot of the file system: `aKeyThatWasCopiedWithTheNoatimeFlagIsNoFirstStart`, an expected failure. The key and its marker then equal those of a new key.

**Considered for 0.6.0, and not built.** The key file could name its marker, so that a manager deletes it or refuses to start. That helps only if the original is on the same machine and visible in the unit's sandbox, so not for a snapshot, and earlier client libraries would refuse the new key files. A marker that is valid for one boot would catch a machine that is rolled back, but not a copy, and a reboot during an installation would then need `--first-start`. The cause is that there are two ways to a first start: the directory from `init`, and `init-host`. Removing one breaks a documented installation.

**Test.** `InitHostTest.aKeyThatReturnsBesideItsLeftoverMarkerIsNoFirstStart` failed without the fix. The finder's script passes.

**Cost.** A key that an earlier release generated, whose file was moved or given another owner, or that is on such a file system, needs `init-host --first-start` for its first start.
