package io.cordon.operations.request;

import io.cordon.client.CordonClient;
import io.cordon.gateway.CredentialReloader;
import io.cordon.operations.EpochFileUpdater;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Keeps a gateway's credentials, revocations, epoch file and codec up to date. */
public record GatewayRefresher(
    CordonClient client, Path genesisFile, Consumer<String> warningOutput) {
  public void refreshForever(ActiveCodec codec, CredentialReloader reloader)
      throws InterruptedException {
    BackgroundTask reloads =
        new BackgroundTask(() -> reloader.reloadCredentials(/* forced= */ false));
    EpochFileUpdater epochFile = new EpochFileUpdater(client, genesisFile, warningOutput);
    // A download of the history can outlast the codec's expiry.
    BackgroundTask revocations = new BackgroundTask(this::refreshRevocations);
    BackgroundTask epochUpdates =
        new BackgroundTask(() -> client.findTrackedState().ifPresent(epochFile::updateFile));
    while (true) {
      reloads.startIfIdle();
      Thread.sleep(ActiveCodec.REFRESH_INTERVAL_MS);
      revocations.startIfIdle();
      epochUpdates.startIfIdle();
      codec.refreshTrackedCodec();
    }
  }

  private void refreshRevocations() {
    try {
      client.refreshRevocations();
    } catch (IOException e) {
      warningOutput.accept("warning: cannot download the revoked keys: " + e.getMessage());
    }
  }
}
