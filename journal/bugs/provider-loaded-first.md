# The Java client failed in an application that had loaded the Corretto provider

**Found by** a model that read the provider's documentation. After `AmazonCorrettoCryptoProvider.install()`, every signature was invalid, and the client reported the cluster as unreachable.

**Cause.** Cordon set the system property `registerEdKeyFactory` and then used the shared instance, which reads it only when it is constructed.

**Fix.** Cordon constructs its own instance, and restores the property afterwards. An error that names the property would have left the work to the user, and changed the provider for the whole application.

**Test.** `Ed25519Test.worksAfterTheApplicationHasInstalledTheProvider` starts such a JVM.
