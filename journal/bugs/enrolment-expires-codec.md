# An enrolment expired a gateway's codec

**Found by** a model, testing. A gateway could not reach several standbys. After `enrol_client`, its requests and `/readyz` got 503 while the cluster served.

**Cause.** [An earlier fix](history-download-expires-codec.md) moved only one of two history downloads off the thread that refreshes the codec. The other fetches client names for `epochs.json`.

**Fix.** That one is a `BackgroundTask` too. The codec also [follows the tracked state](gateway-without-jars.md), so a late refresh no longer expires it.

**Test.** `ActiveCodecTest.aProcessWithoutJarsStopsEncodingAfterAnUpgrade` checks that a tracked state renews the codec without a refresh. Only the finder's reproduction script covers the gateway's loop; it exits 0.

**Cost.** None known.
