package io.cordon.backup;

import io.cordon.client.ClientKey;
import io.cordon.client.MaintenanceCalls;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.HeadAttestation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Saves the {@link ArchiveTail}s of stopped objects, while the archive of the others continues. */
final class TailWriter {
  private static final long ROUND_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_TAIL_BYTES = 64 << 20;

  private final MaintenanceCalls hosts;
  private final ClientKey key;
  private final ArchiveFiles files;
  private final Encryption encryption;
  private final Consumer<String> progress;
  private final HedgedCalls calls;
  private @Nullable Thread round;
  private long roundStartNs;

  TailWriter(
      MaintenanceCalls hosts,
      ClientKey key,
      ArchiveFiles files,
      Encryption encryption,
      Consumer<String> progress) {
    this.hosts = hosts;
    this.key = key;
    this.files = files;
    this.encryption = encryption;
    this.progress = progress;
    calls = new HedgedCalls(hosts::getReceivedBytes);
  }

  boolean isRoundDue() {
    return round == null
        || (!round.isAlive() && System.nanoTime() - roundStartNs >= ROUND_INTERVAL_NS);
  }

  /**
   * Waits for the previous round, and saves the tails in the background.
   *
   * @param sequencesByObject for each stopped object, the last block that the manifest proves
   */
  void startRound(Roster roster, Map<Integer, Long> sequencesByObject) throws InterruptedException {
    waitForRound();
    roundStartNs = System.nanoTime();
    round = Thread.startVirtualThread(() -> saveTails(roster, sequencesByObject));
  }

  void waitForRound() throws InterruptedException {
    if (round != null) {
      round.join();
    }
  }

  void cancelRound() {
    if (round != null) {
      round.interrupt();
    }
  }

  private void saveTails(Roster roster, Map<Integer, Long> sequencesByObject) {
    for (Map.Entry<Integer, Long> stopped : sequencesByObject.entrySet()) {
      try {
        saveTail(roster, stopped.getKey(), stopped.getValue());
      } catch (IOException e) {
        progress.accept(
            "warning: the last writes of object %d cannot be saved: %s"
                .formatted(stopped.getKey(), e.getMessage()));
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** Every host is asked, because the holders of an object without a quorum can have left it. */
  private void saveTail(Roster roster, int object, long provenSequence)
      throws IOException, InterruptedException {
    List<Integer> activeHosts =
        IntStream.range(0, roster.getHostCount()).filter(roster::isActiveHost).boxed().toList();
    List<HeadAttestation> attestations =
        ArchiveTail.selectAttestations(
            files.cluster(),
            roster,
            object,
            calls
                .callAllHosts(activeHosts, host -> hosts.fetchHeadAttestation(host, key, object))
                .values());
    if (attestations.isEmpty()) {
      throw new IOException(
          "fewer than %d domains agree on its last block".formatted(roster.getMaxFaulty() + 1));
    }
    if (attestations.getFirst().getHead().getSequence() > provenSequence) {
      new ArchiveTail(attestations, fetchBlocks(attestations, provenSequence))
          .writeFile(files, encryption);
    }
  }

  private List<ChangeBlock> fetchBlocks(List<HeadAttestation> attestations, long afterSequence)
      throws IOException, InterruptedException {
    List<Integer> sources = attestations.stream().map(HeadAttestation::getHost).toList();
    List<ChangeBlock> blocks = new ArrayList<>();
    long byteCount = 0;
    for (ChangePath next = attestations.getFirst().getHead();
        next.getSequence() > afterSequence; ) {
      // No link skips a block within this range.
      ChangePath path =
          next.toBuilder()
              .setAfterSequence(
                  Math.max(afterSequence, next.getSequence() - ChangeChains.SKIP_FACTOR))
              .build();
      for (ChangeBlock block :
          calls.callUntilSuccess(sources, host -> fetchPath(host, path)).getValue()) {
        blocks.add(block);
        byteCount += block.getSerializedSize();
      }
      if (byteCount > MAX_TAIL_BYTES) {
        throw new IOException("they exceed " + MAX_TAIL_BYTES + " bytes; take a stale backup");
      }
      next = ChangeChains.continuePath(path, blocks.getLast());
    }
    return blocks.reversed();
  }

  private List<ChangeBlock> fetchPath(int host, ChangePath path)
      throws IOException, InvalidMessageException {
    List<ChangeBlock> blocks =
        ChangeChains.verifyBlocks(path, hosts.fetchChangeBlocks(host, key, path));
    if (blocks.isEmpty()) {
      throw new InvalidMessageException("host %d lacks block %d", host, path.getSequence());
    }
    return blocks;
  }
}
