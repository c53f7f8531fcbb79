# Ordinary files and values were misread, or refused without their cause

**Found by** a model, on real processes of 0.4.0. A repeated header enrolled the client `name`, and a spreadsheet's last row the client `total`. `Harbor-Street.key` was passed over for a new key. Times with `+0100` or `UTC`, a passphrase file in UTF-16, a table named `.txt` and two YAML documents got false or empty messages.

**Cause.** Every row counted as data, names are lowered before the key file is sought, and the messages came from the libraries.

**Fix.** Those rows and key files are refused with their cause. The forms of `date` are accepted, and the messages name the file and the cause.

**Test.** Five cases each of `ChangeReaderTest` and `OptionValuesTest` failed without the fix.

**Cost.** A client named `total`, `totals` or `sum` cannot be the last row of a table.
