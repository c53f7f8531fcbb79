# An active client was reported as revoked

**Found by** a model, enrolling a key file that another cluster's `init` had written.

**Cause.** The client trusted the file's `client_id`, and found another key under that id.

**Fix.** The public key selects the client. The file's id only saves a query if the known holder of that key has it. From protocol version 4, the log does not give a genesis client's key to another client, so that shortcut stays right.
A gateway never uses the file's id.

**Test.** `CordonClientTest.aClientIdFromAnotherClusterIsIgnored`.

**Limit.** If a change of an earlier version moved a genesis key to another client, commands other than `gateway` need `client_id` removed from that key's file.
