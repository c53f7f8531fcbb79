package io.cordon.cli;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/** Prepares the launcher's cached copies of the jars. See journal/command-start-up.md. */
final class CachedJars {
  private CachedJars() {}

  static void main(String[] jarFiles) throws IOException {
    for (String jarFile : jarFiles) {
      Path file = Path.of(jarFile);
      String name = String.valueOf(file.getFileName());
      try (FileSystem jar = FileSystems.newFileSystem(file)) {
        // Other runtimes refuse a cryptography provider from an unsigned jar.
        if (System.getProperty("java.runtime.name", "").startsWith("OpenJDK")) {
          removeSignatures(jar);
        }
        if (name.startsWith("picocli-")) {
          upgradeClasses(jar);
        } else if (name.startsWith("netty-") || name.startsWith("AmazonCorrettoCryptoProvider-")) {
          for (Path library : listEntries(jar, ".so")) {
            Files.copy(library, file.resolveSibling(String.valueOf(library.getFileName())));
          }
        }
      }
    }
  }

  /** The JVM archives no linked class of a version without stack maps. */
  private static void upgradeClasses(FileSystem jar) throws IOException {
    ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
    ClassTransform transform =
        ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
            .andThen(
                ClassTransform.endHandler(
                    builder -> builder.withVersion(ClassFile.JAVA_8_VERSION, 0)));
    for (Path entry : listEntries(jar, ".class")) {
      ClassModel model = classFile.parse(entry);
      if (model.majorVersion() < ClassFile.JAVA_6_VERSION) {
        Files.write(entry, classFile.transformClass(model, transform));
      }
    }
  }

  private static List<Path> listEntries(FileSystem jar, String suffix) throws IOException {
    try (Stream<Path> entries = Files.walk(jar.getPath("/"))) {
      return entries.filter(entry -> entry.toString().endsWith(suffix)).toList();
    }
  }

  /** The JVM archives no class of a signed jar, and does not check whose signature it has. */
  private static void removeSignatures(FileSystem jar) throws IOException {
    try (DirectoryStream<Path> entries =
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
