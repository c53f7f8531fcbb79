# A blank `public_key` left a stolen key valid

**Found by** a model, on real processes. With an unset template variable, `update_client` kept the old key, and `rotate_client_key` made a retired one valid again. All commands exited 0.

**Cause.** `SpecValue.findField` took a blank value for an absent key. That was meant for CSV cells, which the CSV reader already omits.

**Fix.** A blank value is an error with its line, for every key that `findField` reads. `seed` and service settings can still be empty.

**Test.** `ChangeReaderTest.aBlankValueIsNotReadAsAnAbsentKey` failed without the fix. The finder's script passes.
