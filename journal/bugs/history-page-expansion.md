# One history page could make a client hash 1 GiB

**Found by** a model that read the client. A hostile standby could fill a page with 32,768 records whose membership is reduced to its epoch. The client expanded, encoded and hashed each before it could compare the digest.

**Cause.** Only the total of 1 GiB bounded the expansion.

**Fix.** The log writes one membership record for each epoch, so `HistoryDownload` rejects a page that reduces an epoch twice. A page now expands to no more than the memberships that the client holds.

**Cost.** None. **Test.** `HistoryDownloadTest.aPageThatRepeatsAReducedMembershipIsRejectedBeforeItsHash` fails without the fix. There is no reproduction script.
