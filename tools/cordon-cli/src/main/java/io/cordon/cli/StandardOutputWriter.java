package io.cordon.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** Writes to the process's standard output, unlike a writer that a caller has substituted. */
final class StandardOutputWriter extends PrintWriter {
  StandardOutputWriter() {
    super(System.out, /* autoFlush= */ true, StandardCharsets.UTF_8);
  }
}
