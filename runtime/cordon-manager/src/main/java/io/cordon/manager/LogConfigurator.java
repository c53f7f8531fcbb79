package io.cordon.manager;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends JSON lines to standard error. Commands log warnings and errors, and a manager process logs
 * from INFO, unless the environment variable {@code CORDON_LOG_LEVEL} names another level.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(loggers);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(new JsonLogLayout());
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggers);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    loggers.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    loggers.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    // It warns if there is only a loopback interface, but nothing depends on a unique channel id.
    loggers.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    setProductLevel(loggers, Level.WARN);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  static void enableManagerLogging() {
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext loggers) {
      setProductLevel(loggers, Level.INFO);
    }
  }

  private static void setProductLevel(LoggerContext loggers, Level defaultLevel) {
    loggers
        .getLogger("io.cordon")
        .setLevel(Level.toLevel(System.getenv("CORDON_LOG_LEVEL"), defaultLevel));
  }
}
