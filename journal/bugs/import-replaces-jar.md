# An import replaced a jar with the built-in service

**Found** by a model, testing. A cluster ran a jar named `prescriptions`. After `spec export`, `export` and `restore records`, it approved a claim that the jar denies.

**Cause.** The exported spec had no `service` for a jar, and the import compared only names.

**Fix.** The spec has the jar's path and settings, and the import compares the digest in the export's header. `restore cluster`, which takes the service from the backup, no longer opens the spec's jar.

**Tests.** `RestoreInputsTest.anExportOfAJarIsNotImportedUnderTheBuiltInServiceOfThatName` and `aRestoreOfABackupDoesNotNeedTheJarOfTheSpec` fail without the fix. The finder's reproduction script exits 0; it alone covers the path in the exported spec.

**Cost.** The header of export version 2 has one more field.

## Exports and specs that 0.2.0 wrote

Another model, retesting, got the same wrong answer with a warning: neither file records the jar. No program can tell which service such a cluster ran,
so the import no longer assumes one. It refuses an export of version 1 unless the spec has a `service`, which costs operators one line.
`RestoreInputsTest.anExportOfRelease020GetsNoDefaultService` fails without that.
