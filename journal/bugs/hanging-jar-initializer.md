# A jar that was only installed hung every manager

A model found this by testing real processes. A jar with a blocking static initializer was copied into `services/`, and the next status query stopped all managers.

## Cause

Listing the jars' digests instantiated each jar on the event loop.

## Fix

A scan only reads and hashes. A service is instantiated when a version needs it, on a thread of its own. The event loop never waits for it, and other threads wait
until 20 s after the load began. The service's name is read once.

## Test

`ServiceContainmentTest.aBlockedInitializerDelaysOnlyCallersThatMayBlock` fails if the caller waits. The finder's reproduction script passes.

## Cost

Execution pauses after `set_service` while the jar loads. A host reports a jar that it has not instantiated; `change prepare` does instantiate it.
