package io.cordon.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Directs the log lines of all simulated hosts, which would otherwise go to stderr. */
final class CoreLogging {
  private CoreLogging() {}

  static void disableLogging() {
    getLogger().setLevel(Level.OFF);
  }

  static void redirectLogging(Consumer<String> output) {
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            output.accept("       log " + event.getFormattedMessage());
          }
        };
    appender.start();
    Logger logger = getLogger();
    logger.setAdditive(false);
    logger.addAppender(appender);
    logger.setLevel(Level.INFO);
  }

  /** While one thread initializes SLF4J, others would get substitute loggers. */
  private static synchronized Logger getLogger() {
    return (Logger) LoggerFactory.getLogger("io.cordon");
  }
}
