package io.cordon.protocol.files;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Stores protobuf messages in their standard JSON mapping, with the field names of the schema. */
public final class JsonFiles {
  private JsonFiles() {}

  public static String formatMessage(Message message) {
    try {
      return JsonFormat.printer().preservingProtoFieldNames().print(message) + "\n";
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the message has no JSON form", e);
    }
  }

  /** Merges {@code file} into {@code builder}. An unknown field is an error. */
  public static <B extends Message.Builder> B readMessage(Path file, long maxBytes, B builder)
      throws InvalidFileException {
    String text = TextFiles.readText(file, maxBytes);
    try {
      JsonFormat.parser().merge(text, builder);
      return builder;
    } catch (InvalidProtocolBufferException e) {
      String typeName = builder.getDescriptorForType().getName();
      throw new InvalidFileException(file, "is not a valid " + typeName + ": " + e.getMessage());
    }
  }

  /**
   * Creates or replaces {@code file} atomically and durably. For a symbolic link, it writes the
   * target.
   *
   * @param permissions POSIX permissions such as {@code rw-r--r--}
   */
  public static void writeMessage(Path file, Message message, String permissions)
      throws IOException {
    Path target = resolveTarget(file);
    Path directory =
        DurableFiles.createDirectories(requireNonNull(target.toAbsolutePath().getParent()));
    Path temporaryFile = Files.createTempFile(directory, ".cordon", ".tmp");
    try {
      Files.writeString(temporaryFile, formatMessage(message));
      Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
      DurableFiles.syncPath(temporaryFile);
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncPath(directory);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Returns the file that a write to {@code file} replaces or creates, after symbolic links. */
  public static Path resolveTarget(Path file) throws IOException {
    if (!Files.isSymbolicLink(file)) {
      return file;
    }
    return FileChecks.isPresent(file)
        ? file.toRealPath()
        : resolveTarget(file.resolveSibling(Files.readSymbolicLink(file)));
  }
}
