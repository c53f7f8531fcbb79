package io.cordon.gateway;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reloads the callers and the server certificate, and reports each error once. It is thread-safe.
 */
public final class CredentialReloader {
  /** Returns the files of the current callers. */
  public interface CallerSource {
    List<CallerFiles> listFiles() throws IOException;
  }

  private final CallerSource source;
  private final CallerLoader loader;
  private final @Nullable ServerCertificate certificate;
  private final Consumer<String> messageListener;
  private Set<String> reportedErrors = Set.of();

  public CredentialReloader(
      CallerSource source,
      CallerLoader loader,
      @Nullable ServerCertificate certificate,
      Consumer<String> messageListener) {
    this.source = source;
    this.loader = loader;
    this.certificate = certificate;
    this.messageListener = messageListener;
  }

  /** With {@code forced}, it also reads unchanged files and repeats the errors. */
  public synchronized void reloadCredentials(boolean forced) {
    Callers callers = loader.getCallers();
    int previousKeyCount = callers.countKeys();
    Set<String> errors = new LinkedHashSet<>();
    try {
      loader.loadCallers(source.listFiles(), forced);
    } catch (IOException e) {
      errors.add(e.getMessage() + "; the loaded keys stay in use");
    }
    errors.addAll(callers.listErrors());
    if (certificate != null) {
      try {
        certificate.reloadCertificate(forced);
      } catch (IOException e) {
        errors.add(e.getMessage() + "; the loaded certificate stays in use");
      }
    } else if (callers.hasCertificates()) {
      errors.add("a client certificate (.crt) needs --tls-keystore");
    }
    errors.stream()
        .filter(error -> forced || !reportedErrors.contains(error))
        .forEach(error -> messageListener.accept("warning: " + error));
    reportedErrors = errors;
    if (forced || callers.countKeys() != previousKeyCount) {
      messageListener.accept("Client keys loaded: " + callers.countKeys() + ".");
    }
  }
}
