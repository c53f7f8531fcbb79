package io.cordon.setup;

import io.cordon.protocol.files.InvalidFileException;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads the address at which other hosts reach a host. It never queries DNS. */
final class HostAddresses {
  private static final int MAX_NAME_LENGTH = 253;
  private static final String BROADCAST_ADDRESS = "255.255.255.255";
  private static final String LABEL = "[a-z0-9_](?:[a-z0-9_-]{0,61}[a-z0-9_])?";
  private static final Pattern NAME_PATTERN =
      Pattern.compile("(?:%s\\.)*%1$s\\.?".formatted(LABEL));

  /**
   * Text that is meant as an IPv4 address: a number, or a name whose top-level label starts with a
   * digit or follows three numbers. RFC 1123, section 2.1, allows no such host name.
   */
  private static final Pattern IPV4_PATTERN =
      Pattern.compile("\\d+\\.?|.*\\.\\d[^.]*\\.?|(?:\\d+\\.){3}[^.]*");

  private HostAddresses() {}

  /** Returns a host name in lower case, or an IP address in its canonical form. */
  static String readAddress(SpecValue field) throws InvalidFileException {
    String text = field.getText().toLowerCase(Locale.ROOT);
    if (text.length() > MAX_NAME_LENGTH) {
      throw field.createError(
          "address has %d characters, limit %d".formatted(text.length(), MAX_NAME_LENGTH));
    }
    if (text.contains(":") || IPV4_PATTERN.matcher(text).matches()) {
      return readIpAddress(field, text);
    }
    if (!NAME_PATTERN.matcher(text).matches()) {
      throw createSyntaxError(field);
    }
    return text;
  }

  private static String readIpAddress(SpecValue field, String text) throws InvalidFileException {
    InetAddress address;
    try {
      address = InetAddress.ofLiteral(text);
    } catch (IllegalArgumentException e) {
      throw createSyntaxError(field);
    }
    String canonicalText = NetUtil.toAddressString(address);
    // Resolvers differ on 10.0.1 and 010.0.0.1, and a zone names an interface of one machine.
    if (text.contains(":") ? text.contains("%") : !text.equals(canonicalText)) {
      throw createSyntaxError(field);
    }
    if (address.isAnyLocalAddress()
        || address.isMulticastAddress()
        || canonicalText.equals(BROADCAST_ADDRESS)) {
      throw field.createError(
          "address '%s' names no single host, expected the address at which other hosts reach it"
              .formatted(text));
    }
    return canonicalText;
  }

  private static InvalidFileException createSyntaxError(SpecValue field)
      throws InvalidFileException {
    return field.createError(
        "address '%s' is not a host name or IP address, expected a form such as a1.example.org, 10.0.1.1 or fd00::1, without a port"
            .formatted(field.getText()));
  }
}
