# A service process that could not start stopped objects for good

**Found** by models, at 489c700d. After each trigger, a jar's objects gave no receipt until the managers restarted.

| trigger | cause | fix |
|---|---|---|
| The temporary directory is full during `set_service` | `ServiceJar` kept the failed load | A failed load is replaced at the next use after 1 s, or after four times its duration |
| A patch update replaces the JDK under a running manager | The new `jspawnhelper` refuses the old JVM, which would also have patched the new JDK with old classes | Managers start children with `fork`. A JVM of the installed JDK computes the patch, which the manager keeps until the JDK's image changes. |
| The class cache is deleted | The child got the cache's copies of the jars as its class path | The launcher names the installed jars for all child JVMs |

The patch is now a jar for each module, which the JVM keeps open. Before, a cleaner of temporary files could have removed a class from a running process's patch.

Ending the manager after a JDK update was rejected without building it: automatic updates would restart all hosts at about one time.

**Tests.** `ServiceResourceTest` (`missing-directory`, `deleted-cache`). The update needs two builds of the JDK, so only its reproduction covers it.

**Cost.** `fork` copies the manager's page tables at each start of a service process, and needs Linux's default overcommit policy or enough swap space.
