# A result that no endorser reproduces stops its object

A model found this while it tested endorsements on real processes. It is open.

## How it showed

A group of 1 in 4 domains executed one nondeterministic request, and gave no receipt from then on. One `service recover` and two more with
`--trust-members` did not restart it. A group of 2, which needs no endorser there, served after the first.

## Cause

`ReceiptHeights` keeps each height for which q members have one result. Endorsers compute other results for it, so no later checkpoint is certified.
A group of 1 always agrees with itself. A larger group needs q members that agree while the other domains do not.

## What a fix needs

The command must rule out that endorsers signed the members' result. They would have to store what they sign and accept a fence, as members do.
No fix was attempted. Discarding the height without that could lose a write with a receipt.

## Test

`ServiceFaultTest.aRecoveryDiscardsAResultThatNoEndorserReproduces`, an expected failure.
