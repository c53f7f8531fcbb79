package io.cordon.operations.keys;

import io.cordon.protocol.files.TextFiles;
import java.io.Closeable;
import java.io.Console;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.xipki.pkcs11.wrapper.Logger;
import org.xipki.pkcs11.wrapper.PKCS11Constants;
import org.xipki.pkcs11.wrapper.PKCS11Module;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.Slot;
import org.xipki.pkcs11.wrapper.StaticLogger;
import org.xipki.pkcs11.wrapper.Token;
import org.xipki.pkcs11.wrapper.TokenException;
import org.xipki.pkcs11.wrapper.TokenInfo;

/** A loaded PKCS#11 module, and the user's login to one of its tokens. */
final class Pkcs11Login implements Closeable {
  private static final int MAX_PIN_FILE_BYTES = 1_024;

  static {
    // Without a logger the library prints to standard output. Its failures are also exceptions.
    StaticLogger.setLogger(
        (Logger)
            Proxy.newProxyInstance(
                Logger.class.getClassLoader(), new Class<?>[] {Logger.class}, (_, _, _) -> false));
  }

  private final Pkcs11Uri uri;
  private final PKCS11Module module;

  /** Null for a token with its own keypad. */
  private char @Nullable [] pin;

  Pkcs11Login(Pkcs11Uri uri) throws IOException {
    this.uri = uri;
    String modulePath = uri.findText("module-path").orElseThrow();
    try {
      module = PKCS11Module.getInstance(modulePath);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "module-path " + modulePath + " is no PKCS#11 library: " + e.getMessage(), e);
    }
    try {
      module.initialize();
    } catch (TokenException e) {
      throw convertException(e);
    }
  }

  static IOException convertException(TokenException cause) {
    return new IOException("the PKCS#11 token reports " + cause.getMessage(), cause);
  }

  /** Tries the PIN once, because tokens lock after a few wrong ones. */
  Session openSession(boolean writable) throws IOException, TokenException {
    Token token = findToken();
    Session session = token.openSession(writable);
    TokenInfo info = token.getTokenInfo();
    if (info.isLoginRequired()) {
      boolean usesKeypad =
          info.isProtectedAuthenticationPath() && uri.findText("pin-source").isEmpty();
      pin = usesKeypad ? null : readPin(info.getLabel().strip());
      session.login(PKCS11Constants.CKU_USER, pin);
    }
    return session;
  }

  /** Authorizes the pending operation of a key with {@code CKA_ALWAYS_AUTHENTICATE}. */
  void authorizeOperation(Session session) throws TokenException {
    session.login(PKCS11Constants.CKU_CONTEXT_SPECIFIC, pin);
  }

  /** Also closes the sessions. */
  @Override
  public void close() throws IOException {
    if (pin != null) {
      Arrays.fill(pin, '\0');
    }
    try {
      module.finalize(null);
    } catch (TokenException e) {
      throw convertException(e);
    }
  }

  private Token findToken() throws TokenException {
    List<Token> matches = new ArrayList<>();
    List<String> descriptions = new ArrayList<>();
    for (Slot slot : module.getSlotList(/* tokenPresent= */ true)) {
      TokenInfo info = slot.getToken().getTokenInfo();
      if (info.isTokenInitialized()) {
        descriptions.add(
            "token=" + info.getLabel().strip() + ";serial=" + info.getSerialNumber().strip());
        if (matchesUri(info)) {
          matches.add(slot.getToken());
        }
      }
    }
    if (matches.size() != 1) {
      throw new IllegalArgumentException(
          "%d tokens match the pkcs11: URI, expected 1; the module has %s"
              .formatted(matches.size(), descriptions));
    }
    return matches.getFirst();
  }

  private boolean matchesUri(TokenInfo info) {
    return Map.of(
            "token",
            info.getLabel(),
            "serial",
            info.getSerialNumber(),
            "manufacturer",
            info.getManufacturerID(),
            "model",
            info.getModel())
        .entrySet()
        .stream()
        .allMatch(
            field ->
                uri.findText(field.getKey()).map(field.getValue().strip()::equals).orElse(true));
  }

  private char[] readPin(String tokenLabel) throws IOException {
    char[] value = null;
    if (uri.findText("pin-source").orElse(null) instanceof String source) {
      Path file = Path.of(source.replaceFirst("^file:", ""));
      value =
          TextFiles.readText(file, MAX_PIN_FILE_BYTES).lines().findFirst().orElse("").toCharArray();
    } else if (System.console() instanceof Console console) {
      value = console.readPassword("PIN of token %s: ", tokenLabel);
    }
    if (value == null || value.length == 0) {
      throw new IllegalArgumentException(
          "token "
              + tokenLabel
              + " needs a PIN; enter it on a terminal, or add &pin-source=FILE to the URI");
    }
    return value;
  }
}
