package io.cordon.cli;

import io.cordon.backup.Encryption;
import io.cordon.protocol.files.InvalidFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --encrypt-to} option. */
final class EncryptionOptions {
  @Option(
      names = "--encrypt-to",
      paramLabel = "FILE",
      description = "Encrypt the data to this OpenPGP public key, from 'gpg --export'; repeatable.")
  private List<Path> keyFiles = new ArrayList<>();

  Encryption readKeys() throws InvalidFileException {
    return Encryption.readPublicKeys(keyFiles);
  }
}
