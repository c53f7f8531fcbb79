# The installation ignored `java.io.tmpdir`

**Found by** a model, on real processes of 0.4.0. With `/tmp` mounted `noexec`, `create-manager-cache` and `install.yml` failed, and advised the option that was already set.

**Cause.** Both dropped the manager's `CORDON_JAVA_OPTIONS`, whose heap sizes do not suit other commands.

**Fix.** Both keep that one option.

**Test.** `ManagerCacheScriptTest` failed without the fix. Only the finder's script covers the Ansible role.
