package io.cordon.manager;

import io.cordon.protocol.crypto.NativeProvider;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a manager without loading the command-line parser. Local launchers start this class. */
public final class ManagerMain {
  private ManagerMain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: ManagerMain HOST_DIRECTORY");
      System.exit(2);
    }
    BackgroundPriority.lowerPriority();
    try {
      Manager.runManager(
          HostDirectory.readDirectory(Path.of(arguments[0])), /* resumeAfterStateLoss= */ false);
    } catch (IOException e) {
      System.err.println("error: " + e.getMessage());
      System.exit(e instanceof InvalidFileException invalid && !invalid.isIoError() ? 2 : 1);
    } catch (NativeProvider.LoadingError e) {
      System.err.println("error: " + e.getMessage());
      System.exit(1);
    }
  }
}
