# `set_service` interrupted a gateway that had the new jar

**Found by** a model, testing [an earlier fix](gateway-without-jars.md) on real processes. Over eight upgrades, 27 calls of `/readyz` got 503, and so did three requests with `--timeout 1`.

**Cause.** A tracked state with a new version disabled the old codec at once. Only the next refresh, up to 2 s later, selected the new one.

**Fix.** A refresh prepares every installed version, and the newest known state selects among them.

**Test.** `ActiveCodecTest.aTrackedUpgradeSelectsAnInstalledJarWithoutARefresh` failed before the fix. The finder's reproduction script exits 0.

**Cost.** A gateway keeps a codec for every installed version. The memory was not measured.
