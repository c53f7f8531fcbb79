package io.cordon.prescriptions;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** An amount of a drug, with three decimal places. */
public record Quantity(long thousandths) {
  static final int SCALE = 1000;
  static final Quantity ZERO = new Quantity(0);

  private static final int DECIMAL_PLACES = 3;

  public static Quantity ofUnits(int units) {
    return new Quantity((long) units * SCALE);
  }

  /** Throws ArithmeticException if {@code units} has more than three decimal places. */
  public static Quantity ofUnits(BigDecimal units) {
    return new Quantity(units.scaleByPowerOfTen(DECIMAL_PLACES).longValueExact());
  }

  /** Returns null unless {@code number} has at most three decimal places, and fits. */
  static @Nullable Quantity parseNumber(Number number) {
    if (number instanceof Integer units) {
      return ofUnits(units);
    }
    try {
      return ofUnits(new BigDecimal(number.toString()));
    } catch (ArithmeticException | NumberFormatException e) {
      return null;
    }
  }

  public BigDecimal toBigDecimal() {
    return isWhole()
        ? BigDecimal.valueOf(thousandths / SCALE)
        : BigDecimal.valueOf(thousandths, DECIMAL_PLACES).stripTrailingZeros();
  }

  /** Throws ArithmeticException if there is a fraction. */
  public int toIntExact() {
    return toBigDecimal().intValueExact();
  }

  boolean isWhole() {
    return thousandths % SCALE == 0;
  }

  Number toJsonNumber() {
    return isWhole() ? (Number) Math.toIntExact(thousandths / SCALE) : toBigDecimal();
  }

  /** Formats store this where revision 3 has the quantity, and {@link #getDeficit} at their end. */
  long getCeiling() {
    return Math.ceilDiv(thousandths, SCALE);
  }

  /** Returns the thousandths by which this is below its ceiling. */
  int getDeficit() {
    return Math.floorMod(-thousandths, SCALE);
  }

  Quantity addThousandths(long addend) {
    return new Quantity(thousandths + addend);
  }

  @Override
  public String toString() {
    return toBigDecimal().toPlainString();
  }
}
