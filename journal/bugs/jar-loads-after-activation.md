# Objects wait while their hosts load a new jar

**Found** by a model in the [operator trial](../operator-trial.md#the-last-trials): after `set_service`, every object stopped for up to 9 s. **Open.**

**Cause.** The change applies to the next batch, and a host runs none of a jar's code before that.

**Test.** `ServiceLoadTest.aVersionThatLoadsSlowlyFailsNoRequest` is the expected failure. In the simulator, each host has the version 9 s after it first asks for it. With 200 ms, no request fails.

| option | verdict |
|---|---|
| Load each jar when operators ask for the digests | It would run code that no operator has signed |
| The log announces the version, and applies it later | The fix left to try; not built. The retention, the service history, restores and `change submit` all take the change's time for the version's start. |
