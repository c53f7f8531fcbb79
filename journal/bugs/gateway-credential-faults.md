# One caller's files stopped a gateway, and valid credentials were refused

**Found by** models, on real processes. Each test failed without its fix, and the finders' scripts pass.

| trigger | effect | cause | fix | test |
|---|---|---|---|---|
| A key file's name is not text in the locale | The gateway exited, and did not start again | The token's path was built through a `String` | It is built through a URI, which keeps the bytes | `SharedGatewayTest.aKeyWhoseNameIsNoTextGetsItsToken` |
| One `NAME.crt` without `--tls-keystore` | No restart | The start threw where a reload warns | Only the warning | `aCertificateWithoutTlsIsReportedAndDisablesNoOtherCaller`. It replaces the assertion that the start fails. |
| A reload beside a request with a token and a certificate | 401 for about 1 in 100,000 | The two lookups read different snapshots | One read | `aReloadRejectsNoCallerThatPresentsBothCredentials` |
| A TLS session from before the first `NAME.crt` is resumed | 401 for up to a day | A resumption requests no certificate | A new TLS context then | `aSessionFromBeforeTheFirstClientCertificateIsNotResumed` |
| The disk is full when a token is created | The empty file disabled its caller for good | A failed write left its file | It is deleted. A kill at that instant still leaves it, with an error that names it. | `FilesTest.aFailedWriteLeavesNoPrivateFile` |
| A named pipe is in the key directory | Reloads stopped silently, so a deleted token stayed valid | Its read blocked for ever | Only regular files are read there | `SharedGatewayTest.aNamedPipeInTheKeyDirectoryDisablesOnlyItsCaller` |
| `OTEL_EXPORTER_OTLP_ENDPOINT` is empty | No start | Only null counted as unset | Blank counts too | `RequestTracingTest.anEmptyEndpointVariableIsUnset` |
