package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.proto.ExecutionConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first cluster state that an archive saw with each service version and horizon. No block
 * records a change of the retention that no write follows.
 */
record ArchivedServices(ArchiveFiles files) {
  private static final int NAME_DIGEST_BYTES = 16;

  void saveIfNew(CertifiedSnapshot snapshot) throws IOException {
    ExecutionConfig config = snapshot.reader().getConfig();
    byte[] identity =
        ExecutionConfig.newBuilder()
            .setService(config.getService())
            .setMinHorizonMs(config.getMinHorizonMs())
            .build()
            .toByteArray();
    String digest =
        HexFormat.of().formatHex(Digests.createSha256().digest(identity), 0, NAME_DIGEST_BYTES);
    Path file = files.directory().resolve("service-" + digest + ".proof");
    if (!FileChecks.isPresent(file)) {
      DurableFiles.replacePrivateFile(file, snapshot.proof()::writeTo);
    }
  }

  /**
   * Verifies every file, and returns the state with the last change of the configuration after
   * {@code afterMs} and up to {@code untilMs}.
   */
  @Nullable CertifiedSnapshot findLastChange(
      long afterMs, long untilMs, boolean allowsOldCertificates) throws IOException {
    ProofDecoder decoder = new ProofDecoder(files.cluster());
    CertifiedSnapshot last = null;
    long lastTimeMs = afterMs;
    for (Path file : listFiles()) {
      ByteString proof =
          ByteString.copyFrom(BackupDirectory.readBoundedFile(file, /* object= */ 0));
      long timeMs =
          decoder
              .decodeFile(file, proof, /* allowsOldCertificates= */ true)
              .reader()
              .getConfigChangeTimeMs();
      if (timeMs > lastTimeMs && timeMs <= untilMs) {
        last = decoder.decodeFile(file, proof, allowsOldCertificates);
        lastTimeMs = timeMs;
      }
    }
    return last;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(files.directory())) {
      return paths
          .filter(
              path -> String.valueOf(path.getFileName()).matches("service-[0-9a-f]{32}\\.proof"))
          .filter(Files::isRegularFile)
          .toList();
    }
  }
}
