package io.cordon.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Set;

/** The attributes that differ after a file was written, replaced or given other permissions. */
record FileVersion(
    Object fileKey, FileTime modifiedTime, long byteCount, Set<PosixFilePermission> permissions) {
  static final FileVersion ABSENT = new FileVersion("", FileTime.fromMillis(0), 0, Set.of());

  /** Follows links, so it detects a new target. An inaccessible file counts as absent. */
  static FileVersion readVersion(Path file) {
    try {
      PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
      return new FileVersion(
          attributes.fileKey(),
          attributes.lastModifiedTime(),
          attributes.size(),
          attributes.permissions());
    } catch (IOException e) {
      return ABSENT;
    }
  }
}
