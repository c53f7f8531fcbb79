package io.cordon.manager.jdkhooks;

import java.util.Calendar;

/** The methods that give earlier builds of JDK 25 the results of 25.0.3. */
public final class BackportHooks {
  private BackportHooks() {}

  /** Returns {@code digitCount} without trailing zeros, with which a tie is rounded wrongly. */
  public static int countSignificantDigits(char[] digits, int digitCount) {
    int count = digitCount;
    while (count > 1 && digits[count - 1] == '0') {
      count--;
    }
    return count;
  }

  /**
   * A roll that ends at its start hour continues by one hour, to pass a gap of daylight saving
   * time. Returns -1 in place of {@code endHour} if {@code amount} is a multiple of the field's
   * range.
   */
  public static int filterEndHour(int endHour, int field, int amount) {
    return amount % (field == Calendar.HOUR ? 12 : 24) == 0 ? -1 : endHour;
  }
}
