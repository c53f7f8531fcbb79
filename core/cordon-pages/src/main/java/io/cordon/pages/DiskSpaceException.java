package io.cordon.pages;

import java.io.IOException;
import java.util.Locale;

/** The {@link DiskBudget} has refused a write. The disk is not full yet. */
public final class DiskSpaceException extends IOException {
  private static final long serialVersionUID = 1;

  private final DiskBudget.Purpose purpose;

  DiskSpaceException(DiskBudget.Purpose purpose, long freeBytes) {
    super(
        "the disk's %d free bytes do not suffice for the next %s and the reserve"
            .formatted(freeBytes, purpose.name().toLowerCase(Locale.ROOT)));
    this.purpose = purpose;
  }

  public DiskBudget.Purpose getPurpose() {
    return purpose;
  }
}
