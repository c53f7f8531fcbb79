package io.cordon.manager.containment;

import io.cordon.execution.ServiceFailures;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides whether a class of one loaded jar is unusable on every host, or only on this one. */
final class ClassFailures {
  private static final String INITIALIZER_PREFIX = "Could not initialize class ";

  /**
   * The internal name of a class that only the jar can supply. The packages of JDK 25 are listed,
   * not looked up, because a host's runtime may lack modules.
   */
  private static final Pattern BUNDLED_CLASS_NAME =
      Pattern.compile(
          "(?!(java|jdk|sun|io/cordon/api"
              + "|javax/(accessibility|annotation/processing|crypto|imageio|lang/model|management"
              + "|naming|net|print|rmi/ssl|script|security/(cert|sasl)|smartcardio|sound|sql|swing"
              + "|security/auth/(callback|kerberos|login|spi|x500)|tools|transaction/xa"
              + "|xml/(catalog|crypto|datatype|namespace|parsers|stream|transform|validation|xpath))"
              + "|com/sun/(accessibility|beans|crypto|imageio|jarsigner|java|java_cup|jdi|jndi|jmx"
              + "|management|media/sound|naming|net|nio|org|rowset|security|source|swing"
              + "|tools|xml/internal/stream))/"
              + "|javax/(xml|security/auth)/[^/]+$)\\S+");

  /** How the JVM describes the error that ended an initializer, at later uses of its class. */
  private static final Pattern ORIGINAL_ERROR =
      Pattern.compile("Exception java[.]lang[.]NoClassDefFoundError: (.+) \\[in thread .*");

  /** The JVM's description of two classes' loaders, which has their identity hashes. */
  private static final Pattern LOADER_DETAILS = Pattern.compile(" \\(.* of loader .*@.*\\)$");

  /** Describes, by class name, the failures of initializers that fail on every host. */
  private final Map<String, String> initializerFailures = new ConcurrentHashMap<>();

  static boolean isBundledClass(String internalName) {
    return BUNDLED_CLASS_NAME.matcher(internalName).matches();
  }

  /** Returns the error that the JVM throws at later uses of the class, for its first use too. */
  NoClassDefFoundError recordInitializerFailure(String className, Throwable thrown) {
    initializerFailures.put(className, ServiceFailures.describeFailure(thrown));
    return copyStackTrace(thrown, new NoClassDefFoundError(INITIALIZER_PREFIX + className));
  }

  /** Returns the cause of {@code error} if it lies in the jar alone, and otherwise null. */
  @Nullable String findJarDefect(NoClassDefFoundError error) {
    String message = error.getMessage();
    if (message == null) {
      return null;
    }
    if (message.startsWith(INITIALIZER_PREFIX) && error.getCause() instanceof Throwable cause) {
      Matcher original = ORIGINAL_ERROR.matcher(String.valueOf(cause.getMessage()));
      if (original.matches() && findJarDefect(original.group(1)) instanceof String defect) {
        initializerFailures.putIfAbsent(message.substring(INITIALIZER_PREFIX.length()), defect);
      }
    }
    return findJarDefect(message);
  }

  private @Nullable String findJarDefect(String message) {
    if (message.startsWith(INITIALIZER_PREFIX)) {
      return initializerFailures.get(message.substring(INITIALIZER_PREFIX.length()));
    }
    return isBundledClass(message) ? "the jar lacks " + message : null;
  }

  /** Returns whether {@code thrown} is a failure of linking that may not occur on other hosts. */
  boolean isLocalLinkageError(Throwable thrown) {
    return thrown instanceof LinkageError
        && !(thrown instanceof NoClassDefFoundError error && findJarDefect(error) != null);
  }

  /** Returns whether {@code thrown} reports an initializer that may succeed on other hosts. */
  boolean isLocalInitializerFailure(Throwable thrown) {
    return isInitializerFailure(thrown) && isLocalLinkageError(thrown);
  }

  /** Returns an equivalent of {@code thrown} that reveals nothing about this JVM's history. */
  Throwable removeHostDetails(Throwable thrown) {
    if (thrown.getClass() == ClassCastException.class && thrown.getMessage() != null) {
      Matcher details = LOADER_DETAILS.matcher(thrown.getMessage());
      if (details.find()) {
        return copyStackTrace(thrown, new ClassCastException(details.replaceFirst("")));
      }
    }
    // The first use names the failed superclass. Later ones name the subclass, and have a cause.
    return isInitializerFailure(thrown) && !isLocalInitializerFailure(thrown)
        ? recordInitializerFailure("of the service jar", thrown)
        : thrown;
  }

  private static boolean isInitializerFailure(Throwable thrown) {
    return thrown.getClass() == NoClassDefFoundError.class
        && String.valueOf(thrown.getMessage()).startsWith(INITIALIZER_PREFIX);
  }

  private static <T extends Throwable> T copyStackTrace(Throwable source, T target) {
    target.setStackTrace(source.getStackTrace());
    return target;
  }
}
