package io.cordon.backup;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.MessageLite;
import io.cordon.backup.proto.TailHeader;
import io.cordon.client.changefeed.FeedException;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.HeadAttestation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The blocks of a stopped object after its last receipt for a head. The attestations of f + 1
 * domains prove that a correct host has computed them from the order. A recovery can still abandon
 * their heights, so they stay outside the segments, and a later receipt or backup supersedes them.
 */
record ArchiveTail(List<HeadAttestation> attestations, List<ChangeBlock> blocks) {
  private static final Pattern FILE_NAME =
      Pattern.compile("object-(\\d{1,9})-(\\d{1,18})\\.tail(\\.gpg)?");

  /** Returns the valid attestations of the newest head that f + 1 domains attest, or none. */
  static List<HeadAttestation> selectAttestations(
      ClusterIdentity cluster, Roster roster, int object, Collection<HeadAttestation> untrusted) {
    return untrusted.stream()
        .filter(attestation -> attestation.getHead().getObject() == object)
        .filter(attestation -> isValidAttestation(cluster, roster, attestation))
        .collect(groupingBy(HeadAttestation::getHead))
        .values()
        .stream()
        .filter(
            group ->
                group.stream()
                        .map(signed -> roster.getDomainOf(signed.getHost()))
                        .distinct()
                        .count()
                    > roster.getMaxFaulty())
        .max(Comparator.comparingLong(group -> group.getFirst().getHead().getSequence()))
        .orElse(List.of());
  }

  private static boolean isValidAttestation(
      ClusterIdentity cluster, Roster roster, HeadAttestation attestation) {
    int host = attestation.getHost();
    return roster.isKnownHost(host)
        && roster.isActiveHost(host)
        && cluster.isValidSignature(
            roster.getHost(host).getPublicKey(),
            Purpose.CHANGE_HEAD,
            Digests.computeDigest(Purpose.CHANGE_HEAD, attestation.getHead()),
            attestation.getSignature());
  }

  /** Returns the object's files by the height of their last blocks. */
  static NavigableMap<Long, Path> listFiles(ArchiveFiles files, int object) throws IOException {
    NavigableMap<Long, Path> filesByHeight = new TreeMap<>();
    try (Stream<Path> entries = Files.list(files.directory())) {
      for (Path file : entries.toList()) {
        Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
        if (name.matches() && Integer.parseInt(name.group(1)) == object) {
          filesByHeight.put(Long.parseLong(name.group(2)), file);
        }
      }
    }
    return filesByHeight;
  }

  /** A longer tail stays, because its hosts can have been lost since. */
  void writeFile(ArchiveFiles files, Encryption encryption) throws IOException {
    ChangeBlock last = blocks.getLast();
    List<MessageLite> messages = new ArrayList<>(blocks);
    messages.addFirst(TailHeader.newBuilder().addAllAttestations(attestations).build());
    // Listing fails if the archive has disappeared, whereas writing would create it again.
    Collection<Path> olderFiles =
        listFiles(files, last.getObject()).headMap(last.getHeight()).values();
    encryption.writeFile(
        files
            .directory()
            .resolve("object-%d-%d.tail".formatted(last.getObject(), last.getHeight())),
        output -> ArchiveFiles.writeMessages(output, messages));
    for (Path file : olderFiles) {
      Files.deleteIfExists(file);
    }
  }

  static ArchiveTail readFile(Path file, Decryption decryption) throws IOException {
    TailHeader.Builder header = TailHeader.newBuilder();
    List<ChangeBlock> blocks = new ArrayList<>();
    ArchiveFiles.readMessages(
        file,
        decryption,
        (index, message) -> {
          if (index == 0) {
            header.mergeFrom(message);
          } else {
            blocks.add(Messages.parseMessage(ChangeBlock.parser(), message));
          }
          return true;
        });
    return new ArchiveTail(header.getAttestationsList(), blocks);
  }

  /** Returns the blocks after {@code start}, if they lead from it to the attested head. */
  List<ChangeBlock> verifyBlocks(
      ClusterIdentity cluster, Roster roster, int object, ObjectCursor start)
      throws InvalidMessageException {
    List<HeadAttestation> valid = selectAttestations(cluster, roster, object, attestations);
    if (valid.isEmpty()
        || blocks.isEmpty()
        || !ChangeChains.hashBlock(blocks.getLast())
            .equals(valid.getFirst().getHead().getDigest())) {
      throw new InvalidMessageException(
          "fewer than %d current domains attest its last block", roster.getMaxFaulty() + 1);
    }
    List<ChangeBlock> verified = new ArrayList<>();
    ObjectCursor cursor = start;
    for (ChangeBlock block : blocks) {
      if (!verified.isEmpty() || block.getSequence() > start.sequence()) {
        try {
          cursor = cursor.consumeBlock(block);
        } catch (FeedException _) {
          throw new InvalidMessageException(
              "block %d does not continue from block %d", block.getSequence(), cursor.sequence());
        }
        verified.add(block);
      }
    }
    return verified;
  }
}
