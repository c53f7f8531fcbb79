# Only the first of two armored secret keys was read

**Found by** a model, on real processes of 0.4.0. `verify` called a valid archive invalid, because its second key was ignored. One locked key made the whole file unusable. Files in OCB mode, the default of GnuPG 2.3 and later, were reported as damaged.

**Cause.** `Decryption` read one armored block, unlocked every key, and took its cipher from the JDK, which has no OCB.

**Fix.** It reads all blocks, and reports a locked key only if a file needs it or no key is unlocked. AEAD packets use Bouncy Castle's cipher. A byte-order mark is skipped, and UTF-16 is named.

**Test.** Three cases of `EncryptionTest` failed without the fix.

**A failed attempt.** `PGPEncryptedData.verify` throws for AEAD packets. Their final tag is checked by reading the stream to its end.

**Fixed [later](unknown-openpgp-algorithms.md).** A secret key with a Kyber subkey was still refused: the parser stopped at that subkey, and then rejected its signature.
