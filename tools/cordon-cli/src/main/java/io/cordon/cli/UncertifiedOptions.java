package io.cordon.cli;

import io.cordon.backup.BackupDirectory;
import io.cordon.protocol.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The option of the commands that read a backup's states. */
final class UncertifiedOptions {
  @Option(
      names = "--allow-uncertified",
      description = "Accept objects of a stale backup for which only their hosts vouch.")
  private boolean allowsUncertified;

  @Mixin OldCertificateOptions certificateOptions;
  @Mixin DecryptionOptions decryption;

  BackupDirectory openBackup(ClusterIdentity cluster, Path directory) throws IOException {
    return certificateOptions.openBackup(
        cluster, directory, allowsUncertified, decryption.readKeys());
  }
}
