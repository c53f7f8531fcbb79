# Instrumenting a jar counted toward its allocation limit

**Found by** a model that reran a jar with Jackson after it had [metered further calls](unmetered-sized-calls.md). The gateway, which had loaded that jar before, did not start:
`one call allocated more than 157286400 bytes`.

**Cause.** Classes are instrumented on the thread that first uses them, so the meter charged that work to the service. The added patterns probably raised it above the gateway's limit.

**Fix.** The meter leaves out what the instrumentation allocates.

**Test.** `CallMeterTest` failed without the fix.

**Cost.** None. The limit decides no result.
