package io.cordon.fuzz;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** A Node.js process that runs {@code verifier/}. It exits when this process closes its input. */
final class JavaScriptVerifier {
  /** The checkout. Unit tests run in this module's directory. */
  static final Path ROOT_DIRECTORY = Path.of(System.getProperty("cordon.root", "../.."));

  private final Process process;

  JavaScriptVerifier() throws IOException {
    process =
        new ProcessBuilder(
                "node", ROOT_DIRECTORY.resolve("verifier/test/verify-lines.js").toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  static boolean isInstalled() {
    return Files.isDirectory(ROOT_DIRECTORY.resolve("verifier/node_modules"));
  }

  /** Returns the verdict under the genesis file and the epoch file of {@code directory}. */
  ObjectNode verifyRecord(Path directory, ByteString record, boolean allowsUnendorsed)
      throws IOException {
    ObjectNode line =
        Json.createObject()
            .put("directory", directory.toString())
            .put("allow_unendorsed", allowsUnendorsed)
            .put("record", record.toByteArray());
    process.outputWriter(StandardCharsets.UTF_8).append(line + "\n").flush();
    String verdict = process.inputReader(StandardCharsets.UTF_8).readLine();
    if (verdict == null) {
      throw new IOException(
          "the JavaScript verifier has exited; it needs 'npm --prefix verifier ci'");
    }
    return Json.parseResponse(verdict.getBytes(StandardCharsets.UTF_8));
  }
}
