# Keys of GnuPG 2.5 were refused without their cause

**Found by** a model, with GnuPG 2.5.18.

| how it showed | cause | fix | test in `EncryptionTest` |
|---|---|---|---|
| `--decryption-key` refused a key with a Kyber subkey | Bouncy Castle's readers drop the whole key | `SecretKeyPackets` decodes each packet alone | `aSecretKeyWithAKyberSubkeyDecryptsWithItsOtherSubkey` |
| `--encrypt-to` with ed448 and cv448 ended in `exception constructing public key` | Bouncy Castle 1.87 cannot read GnuPG's encoding of that point | Each subkey first encrypts an empty message. An unusable one is skipped, and a key without another is refused with its cause. | `aKeyOfAnUnsupportedAlgorithmIsRefusedWithItsCause` |

**Failed attempt.** The library's JCE path rejects the cv448 key too, so such keys stay unsupported.

**Cost.** One public-key operation for each subkey at the start.

**A regression of the fix.** A model found that a mail signature or a truncated block after an armored secret key made the whole file unusable, which 0.4.0 had read. Each block is now parsed alone, and the keys before an invalid one are kept. `EncryptionTest.anArmoredSecretKeyIsReadWhateverFollowsIt` failed without that.
