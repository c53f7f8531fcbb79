# A manager outlived its event loop

A model found this by testing real processes. After an `OutOfMemoryError`, the process stayed without an event loop, so no supervisor restarted it.

## Cause

Reporting a crash, waiting for it and logging it all allocate.

## Fix

A failure of any of them halts the process, through a class that prepares `Runtime.halt` in advance. The main thread also treats the end of the loop's thread as a
crash, because Netty only logs that.

## Test

`ManagerJvmTest.aCrashWithAnExhaustedHeapEndsTheProcess` and `theEndOfTheLoopsThreadIsACrash` fail without the fix. The finder's reproduction script passes,
but another fix has removed its heap exhaustion, so it no longer reaches this code.

## Cost

Such an exit may leave no log line.
