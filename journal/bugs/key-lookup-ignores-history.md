# Key files without a client id were looked up wrongly

A model found it while testing real processes. A shared gateway did not start once one pharmacy's key had been replaced. A genesis
key that operators had moved to another client was refused as revoked.

**Cause.** `loadKeys` knew only the genesis file and each client's latest key, and preferred the former.

**Fix.** A key belongs to its current holder, or else to its last one. A replaced key thus loads, and its requests get
`key-revoked`.

**Test.** `aReplacedKeyWithoutAClientIdLoadsAndIsRefused` and `aGenesisKeyThatMovedToAnotherClientLoadsAsThatClient` of
`CordonClientTest` failed before the fix. Both finders' reproduction scripts exit 0.

**Cost.** Loading a genesis key without a client id queries the cluster. `cordon request` with a replaced key exits 1, not 2.
