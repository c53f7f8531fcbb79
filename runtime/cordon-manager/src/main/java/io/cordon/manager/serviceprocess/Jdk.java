package io.cordon.manager.serviceprocess;

import com.google.protobuf.ByteString;
import io.cordon.manager.ChildJvms;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;

/**
 * One installation of a JDK. An update in place makes it another one.
 *
 * @param fileVersion changes whenever {@link #IMAGE_PATH} is replaced
 */
public record Jdk(Path home, String fileVersion) {
  /** The file with all classes and locale data of a JDK. Its SHA-256 identifies the build. */
  public static final String IMAGE_PATH = "lib/modules";

  private static final Map<Jdk, ByteString> DIGESTS_BY_JDK = new HashMap<>();

  /** Selects the JDK of each new connection to a service process. */
  public interface Selector {
    Selector INSTALLED = Jdk::readInstalledJdk;

    Jdk selectJdk() throws IOException;
  }

  /** Returns what is now installed in this JVM's home. */
  public static Jdk readInstalledJdk() throws IOException {
    return readJdk(ChildJvms.getJavaHome());
  }

  public static Jdk readJdk(Path home) throws IOException {
    BasicFileAttributes image =
        Files.readAttributes(home.resolve(IMAGE_PATH), BasicFileAttributes.class);
    return new Jdk(home, image.fileKey() + " " + image.size() + " " + image.lastModifiedTime());
  }

  /** Only the first call for an installation reads its image. */
  public ByteString computeDigest() throws IOException {
    synchronized (DIGESTS_BY_JDK) {
      ByteString digest = DIGESTS_BY_JDK.get(this);
      if (digest == null) {
        MessageDigest sha256 = Digests.createSha256();
        try (InputStream input = Files.newInputStream(home.resolve(IMAGE_PATH))) {
          input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), sha256));
        }
        checkUnchanged();
        digest = ByteString.copyFrom(sha256.digest());
        DIGESTS_BY_JDK.put(this, digest);
      }
      return digest;
    }
  }

  public void checkUnchanged() throws IOException {
    if (!readJdk(home).equals(this)) {
      throw new IOException("the JDK in " + home + " has been replaced");
    }
  }
}
