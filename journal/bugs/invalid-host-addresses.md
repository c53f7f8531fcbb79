# Invalid addresses entered the genesis file

**Found by** a model, with the real `init`. It accepted `10.0.1.256`, `10.0.1`, `192168100101`, `0.0.0.0` and `fd00:::1`, and refused `[fd00::1]`. `add_host` and `move_host` shared the reader, so one typing error could make a host unreachable.

**Cause.** The reader checked only the characters of an address.

**Fix.** `HostAddresses` parses text that is meant as an IP address with `InetAddress.ofLiteral`, and checks the labels of any other. It refuses wildcard, multicast and broadcast addresses. It stores the canonical form, so two spellings of one IPv6 address are now a duplicate.

**Rejected.** `ofLiteral` alone: by its documentation it accepts `10.0.1` and reads `010` as decimal, where the C library reads octal. So an IPv4 address must equal its canonical form. A check in `GenesisValidator` would refuse stored genesis files. A DNS query would fail where `init` runs offline.

**Test.** `InventoryTest.invalidAddressesAreRefusedWithTheirLine` and `addressesAreStoredInCanonicalForm`.
