package io.cordon.replica.changes;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.PrecedingBlock;
import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.replica.proto.ChangeRun;
import io.cordon.replica.proto.ChangeSpanOrBuilder;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Reads the host's nearest block before one that it lacks. */
final class PrecedingBlockReader {
  private PrecedingBlockReader() {}

  /** Of several blocks with that sequence, only the newest can have outlasted a restore. */
  static Optional<PrecedingBlock> readBlock(
      StoreFiles store, List<ChangeFile> files, ChangePath path) {
    long sequence =
        files.stream()
            .mapToLong(file -> file.findSequenceBefore(path.getObject(), path.getSequence()))
            .max()
            .orElse(0);
    ChangeBlock newest = null;
    try {
      for (ChangeFile file : files) {
        for (ChangeSpanOrBuilder span : file.findSpans(store, path.getObject(), sequence)) {
          if (file.findRun(store, span, sequence) instanceof ChangeRun run
              && sequence - run.getFirstSequence() < run.getBlocksCount()) {
            ByteString encoding = run.getBlocks((int) (sequence - run.getFirstSequence()));
            ChangeBlock block = ChangeBlock.parseFrom(encoding);
            newest =
                newest == null || block.getLogTimeMs() > newest.getLogTimeMs() ? block : newest;
          }
        }
      }
    } catch (IOException _) {
      // The denial holds without this statement, and an audit reports the error.
      return Optional.empty();
    }
    return Optional.ofNullable(newest)
        .map(
            block ->
                PrecedingBlock.newBuilder()
                    .setSequence(sequence)
                    .setDigest(ChangeChains.hashBlock(block))
                    .setLogTimeMs(block.getLogTimeMs())
                    .build());
  }
}
