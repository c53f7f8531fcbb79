package io.cordon.pages;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A record is lost, or its read failed or gave damaged bytes. A full disk does not cause this. */
final class UnreadableRecordException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableRecordException(RecordAddress address, @Nullable String reason) {
    super("the record at " + address + " is unreadable: " + reason);
  }

  UnreadableRecordException(String message) {
    super(message);
  }
}
