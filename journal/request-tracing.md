# Explaining a slow request

## Problem

The access log's line for a request of 1.8 s had no id, operation, object or host.

## Options

| option | verdict |
|---|---|
| Live OpenTelemetry spans in the client | The deterministic core would need a clock and the SDK, and every Java application would get the dependency. Sampling at the start misses 99% of the slow requests. |
| Times in `Outcome` | Changes three public records that applications match on |
| **An observer of four events; the gateway reads the clock and creates the spans afterwards** | Chosen. The log and the spans have one source, and the sampler knows the duration and the status. |

Only the last was built. The trace context does not reach the hosts, so `cluster` is one span.

The `op` field is the caller's text and could hold patient data, so the service's codec names the operation. `tracestate` and error details are not exported.

## Cost

The gateway's CPU time for each `get`, in µs, with the access log on. Three gateways took turns on one cluster of 4 managers, for 10 s each after 50 s of warm-up,
with 800 connections and 3,300 to 4,900 requests/s. Everything shared 3 cores of a busy machine.

| build | five runs | median |
|---|---|---|
| Before (ed91e709) | 167, 111, 118, 140, 119 | 119 |
| After (5ca359b5) | 159, 167, 127, 111, 119 | 127 |
| After, exporting 1% | 141, 166, 126, 141, 114 | 141 |

The ranges overlap, so these runs cannot separate the cost from noise. No measured request failed. In the first warm-up, of the earlier build on the new cluster, 199 did.

The collector in these runs and in the tests is a stub that accepts OTLP over HTTP. With no collector listening, 32,714 requests succeeded.
