# Field names exhausted the gateway's heap

A model found it while testing real processes. One authenticated caller ended a gateway with 3,700 sequential requests, each with a new long field name.

**Cause.** Jackson keeps about 12,000 field names in a table that all parsers of a factory share, outside the limits on requests in progress.

**Fix.** `Json` disables that table.

**Test.** `JsonTest.noFieldNameIsRetainedBetweenParses` fails without the fix. The finder's reproduction script exits 0.

**Cost.** One string for each parsed name. It was not measured.
