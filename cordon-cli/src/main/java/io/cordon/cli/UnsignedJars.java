package io.cordon.cli;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Manifest;

/**
 * Removes the signatures from the launcher's cached copies of the jars. The JVM archives no class
 * of a signed jar, and checks the signature at each start without checking whose it is.
 */
final class UnsignedJars {
  private UnsignedJars() {}

  static void main(String[] jarFiles) throws IOException {
    // Other runtimes refuse a cryptography provider from an unsigned jar.
    if (System.getProperty("java.runtime.name", "").startsWith("OpenJDK")) {
      for (String file : jarFiles) {
        removeSignatures(Path.of(file));
      }
    }
  }

  private static void removeSignatures(Path file) throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(file);
        DirectoryStream<Path> entries =
            Files.newDirectoryStream(jar.getPath("META-INF"), "*.{SF,RSA,DSA,EC}")) {
      List<Path> signatures = new ArrayList<>();
      entries.forEach(signatures::add);
      if (signatures.isEmpty()) {
        return;
      }
      for (Path signature : signatures) {
        Files.delete(signature);
      }
      Path manifestFile = jar.getPath("META-INF/MANIFEST.MF");
      Manifest manifest = new Manifest(new ByteArrayInputStream(Files.readAllBytes(manifestFile)));
      manifest.getEntries().clear();
      try (OutputStream output = Files.newOutputStream(manifestFile)) {
        manifest.write(output);
      }
    }
  }
}
