# Ditto marks dropped rows of a CSV file

**Found by** a model, with the real `init`. Two rows of an inventory had `"` in the notes column. The first opened a quoted value and the second closed it, so the second row became part of a note, and the cluster lacked its host. Tables of clients shared the reader.

**Cause.** The file is valid CSV, and nothing validates an ignored column.

**Fix.** A value that spans lines is refused if it has enough delimiters to contain the start of a row, up to the first ignored column. The message names both lines. That covers any unpaired quote, in any column.

**Rejected.** Refusing every line break in a value: spreadsheets export notes of several lines. Such a note is still refused if it has that many delimiters, because it is then ambiguous.

**Test.** `InventoryTest.aQuoteThatEnclosesARowIsRefused` and `aNoteOfSeveralLinesIsIgnored`.
