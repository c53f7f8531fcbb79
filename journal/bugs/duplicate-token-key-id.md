# `keygen` with the id of a token's key disabled that key

**Found by** a model, on real processes of 0.4.0. It generated a second pair with that id, after which neither pair could sign.

**Cause.** The check for an existing key needed both the label and the id, but the public key is found by the id alone.

**Fix.** `Pkcs11Key` refuses an id or a label that another Ed25519 key has.

**Test.** `Pkcs11IT.aKeyWithTheIdOrLabelOfAnotherKeyIsNotGenerated`. It was not run without the fix; the finder's script failed before it, and passes now.
