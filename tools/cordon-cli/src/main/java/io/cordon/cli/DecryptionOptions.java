package io.cordon.cli;

import io.cordon.backup.BackupDirectory;
import io.cordon.backup.Decryption;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.files.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that read encrypted data. */
final class DecryptionOptions {
  private static final int MAX_PASSPHRASE_FILE_BYTES = 1 << 20;

  @Option(
      names = "--decryption-key",
      paramLabel = "FILE",
      description = "The OpenPGP key for encrypted data, from 'gpg --export-secret-keys'.")
  private @Nullable Path keyFile;

  @Option(
      names = "--passphrase-file",
      paramLabel = "FILE",
      description = "Its first line is the passphrase of --decryption-key.")
  private @Nullable Path passphraseFile;

  /** Opens a backup that must be certified. */
  BackupDirectory openBackup(ClusterIdentity cluster, Path directory) throws IOException {
    return new BackupDirectory(
        cluster,
        directory,
        /* allowsUncertified= */ false,
        /* allowsOldCertificates= */ false,
        readKeys());
  }

  Decryption readKeys() throws IOException {
    if (keyFile == null) {
      return Decryption.NONE;
    }
    String text =
        passphraseFile == null ? "" : TextFiles.readText(passphraseFile, MAX_PASSPHRASE_FILE_BYTES);
    return Decryption.readSecretKeys(keyFile, text.lines().findFirst().orElse("").toCharArray());
  }
}
