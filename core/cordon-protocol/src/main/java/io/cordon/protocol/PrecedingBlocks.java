package io.cordon.protocol;

import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.PrecedingBlock;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the block before a gap in a change chain, which no link names. It takes equal statements of
 * f + 1 domains, so a correct host stores that block and knows that no restore has discarded it.
 */
public final class PrecedingBlocks {
  private final Map<Integer, PrecedingBlock> statementsByHost = new TreeMap<>();

  /** Takes the untrusted reply of {@code host} to a request for the missing block. */
  public void addReply(int host, ChangeBlocks reply) {
    if (reply.hasPreceding()) {
      statementsByHost.put(host, reply.getPreceding());
    }
  }

  /**
   * Returns the nearest confirmed block before {@code gapSequence}. {@code chainTimeMs} is the log
   * time of a verified block at or after the gap. A block of a later time can be of a later chain,
   * and a host that has not reached that time can have missed a restore.
   */
  public Optional<PrecedingBlock> findBlock(Roster roster, long gapSequence, long chainTimeMs) {
    return statementsByHost.values().stream()
        .filter(block -> block.getSequence() > 0 && block.getSequence() < gapSequence)
        .filter(block -> block.getLogTimeMs() <= chainTimeMs)
        .filter(block -> countDomains(roster, block, chainTimeMs) > roster.getMaxFaulty())
        .max(Comparator.comparingLong(PrecedingBlock::getSequence));
  }

  private long countDomains(Roster roster, PrecedingBlock block, long chainTimeMs) {
    return statementsByHost.entrySet().stream()
        .filter(entry -> roster.isActiveHost(entry.getKey()))
        .filter(entry -> entry.getValue().getKnownTimeMs() >= chainTimeMs)
        .filter(entry -> isSameBlock(entry.getValue(), block))
        .map(entry -> roster.getDomainOf(entry.getKey()))
        .distinct()
        .count();
  }

  private static boolean isSameBlock(PrecedingBlock first, PrecedingBlock second) {
    return first.getSequence() == second.getSequence()
        && first.getDigest().equals(second.getDigest())
        && first.getLogTimeMs() == second.getLogTimeMs();
  }
}
