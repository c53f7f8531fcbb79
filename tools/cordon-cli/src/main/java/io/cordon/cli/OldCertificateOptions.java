package io.cordon.cli;

import io.cordon.backup.BackupDirectory;
import io.cordon.backup.Decryption;
import io.cordon.protocol.ClusterIdentity;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of the commands that read a backup's proofs. */
final class OldCertificateOptions {
  @Option(
      names = "--allow-old-certificates",
      description =
          "Accept a backup from before an increase of f, which hostile domains can have forged.")
  private boolean allowsOldCertificates;

  /** The backup is compared with the known epochs of {@code cluster}. */
  BackupDirectory openBackup(
      ClusterIdentity cluster, Path directory, boolean allowsUncertified, Decryption decryption) {
    return new BackupDirectory(
        cluster, directory, allowsUncertified, allowsOldCertificates, decryption);
  }
}
