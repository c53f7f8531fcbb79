package io.cordon.protocol;

/**
 * The upper half of a boot id is drawn for each ballot, and the lower half for each cold start.
 * Only in a cold start can a domain forget blocks that it signed.
 */
public final class BootIds {
  private BootIds() {}

  public static long replaceColdStartId(long bootId, int coldStartId) {
    return (bootId >>> Integer.SIZE << Integer.SIZE) | Integer.toUnsignedLong(coldStartId);
  }

  public static int getColdStartId(long bootId) {
    return (int) bootId;
  }
}
