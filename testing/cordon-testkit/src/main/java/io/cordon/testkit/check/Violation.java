package io.cordon.testkit.check;

import org.jspecify.annotations.Nullable;

/** A broken promise. {@code object} is null if it concerns no single object. */
public record Violation(String promise, @Nullable Integer object, String detail) {
  @Override
  public String toString() {
    return promise + (object == null ? "" : " object " + object) + ": " + detail;
  }
}
