package io.cordon.storage;

import io.cordon.fixtures.RecordedMetrics;
import io.cordon.protocol.runtime.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/** Gives benchmarks a new {@link WriteAheadLog} with a manager's options. */
public final class LogOpener {
  private LogOpener() {}

  public static Storage openLog(Path directory, Executor eventLoop) throws IOException {
    WriteAheadLog.createStore(directory, ChannelFile::new);
    WriteAheadLog log =
        new WriteAheadLog(
            directory,
            LogOptions.LOG,
            Storage.Origin.FIRST_START,
            new WriteAheadLog.Context(ChannelFile::new, eventLoop, new RecordedMetrics()));
    log.startThreads();
    return log;
  }
}
