package io.cordon.protocol.files;

/** Reports the write errors that {@link System#out} only records. */
public final class StandardOutput {
  private StandardOutput() {}

  /** Exits with {@code exitCode}, or with 1 in place of 0 if standard output is incomplete. */
  public static void exitProcess(int exitCode) {
    if (System.out.checkError()) {
      System.err.println(
          "error: standard output cannot be written, so it is incomplete; the command's other effects are not undone");
      System.exit(exitCode == 0 ? 1 : exitCode);
    }
    System.exit(exitCode);
  }
}
