# Restores accepted retired keys, other operators and edited entries

**Found** by three models, testing. A rotated operator key applied a change after `restore records`.

| cause | fix |
|---|---|
| An export listed no keys | Version 2 has the operators and retired keys, and both restores use `CertifiedKeys` |
| The comparison skipped generated operator keys | It includes their count. A spec without operators gets the backup's. |
| Only an entry's readable fields were compared with its value | A CRC-32C covers its object, key hash, expiry and value |
| A new genesis forgot what its predecessor had retired | It has `retired_keys`, which the log, `change prepare` and later restores check |
| The state listed only the current operators | From protocol version 3 it keeps the last 1,024 former keys (`FormerOperatorKeysTest`) |
| A domain whose exclusion was pending counted as trusted | It counts as excluded. Only a backup names it, so `spec export` then needs one. |
| `spec export` wrote a growing group's current size, and no service | It writes the size that operators set, and a built-in service's settings |

**Tests.** 9 cases of `RestoreInputsTest` and 3 of `CertifiedSpecTest` fail without the fixes. The finders' four reproduction scripts exit 0.

**A mistake in the first version.** An import threw for a spec whose hosts have no key. `BackupIT` and `OperationsIT` showed it.

**Cost.** 0.2.0 cannot import the new exports.

**Limits.** An export of version 1 lists no keys. Until 0.5.0 it was imported with a notice; now a spec that names any key is refused, unless
`--new-operators` confirms them (`RestoreInputsTest.anExportOfRelease020IsNotImportedWithARetiredKey`, which failed before). `--new-operators` accepts a key that was both added and
replaced before protocol version 3.
