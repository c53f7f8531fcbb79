package io.cordon.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import io.cordon.client.Outcome;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.TransferMessage;
import java.util.regex.Pattern;

/** Prints a run, and computes a fingerprint of its messages. */
final class Trace {
  private static final Pattern BYTES_LITERAL = Pattern.compile("\"(?:\\\\.|[^\"\\\\]){24,}+\"");

  private final SimulatedCluster cluster;
  private final TraceOptions options;
  private long fingerprint;
  private long nextStatusMs;

  Trace(SimulatedCluster cluster, TraceOptions options) {
    this.cluster = cluster;
    this.options = options;
    cluster.getNetwork().addFilter(this::observeMessage);
  }

  /** Returns a hash of the time, route and size of every message so far. */
  long getFingerprint() {
    return fingerprint;
  }

  void printLine(String line) {
    if (options.output() != null) {
      options
          .output()
          .accept("%10.3f %s".formatted(cluster.getScheduler().getTimeUs() / 1e3, line));
    }
  }

  void printRecord(ManagementRecord record) {
    if (options.output() != null) {
      printLine(formatMessage(record.toBuilder().clearSequence().clearLogTimeMs().build()));
    }
  }

  void printOutcome(Request request, Outcome outcome) {
    if (options.output() != null) {
      printLine(
          "request %s to object %d: %s"
              .formatted(
                  request.getRequestId().toStringUtf8(),
                  request.getObject(),
                  outcome instanceof Outcome.Certified certified
                      ? "certified at height " + certified.getResult().getHeight()
                      : outcome));
    }
  }

  void printStatusIfDue(LocalClusterState reference) {
    if (options.statusIntervalMs() > 0 && cluster.getScheduler().getTimeMs() >= nextStatusMs) {
      nextStatusMs = cluster.getScheduler().getTimeMs() + options.statusIntervalMs();
      printStatus(reference);
    }
  }

  void printStatus(LocalClusterState reference) {
    if (options.output() == null) {
      return;
    }
    printLine(
        "reference: commit %d, active time %d, %s"
            .formatted(
                reference.getCommitIndex(),
                reference.getActiveTimeMs(),
                formatMessage(reference.getGlobalState())));
    for (int shard = 0; shard < reference.getShardCount(); shard++) {
      printLine(
          "shard %d: height %d, %s"
              .formatted(
                  shard,
                  reference.getHead(shard).getHeight(),
                  formatMessage(reference.getGroup(shard))));
    }
    for (SimulatedHost host : cluster.getHosts()) {
      printLine(
          "host %d of domain %d: %s"
              .formatted(
                  host.getIndex(),
                  host.getDomain(),
                  host.isRunning()
                      ? formatMessage(host.getHandler(EventHandler.class).getStatus())
                      : "stopped"));
    }
  }

  private boolean observeMessage(int sender, int receiver, Channel channel, ByteString message) {
    fingerprint = fingerprint * 1_000_003 + cluster.getScheduler().getTimeUs();
    fingerprint = ((fingerprint * 31 + sender) * 31 + receiver) * 31 + message.size();
    if (options.output() != null
        && options.channels().contains(channel)
        && (options.hosts().isEmpty()
            || options.hosts().contains(sender)
            || options.hosts().contains(receiver))) {
      printLine(sender + " -> " + receiver + " " + channel + " " + decodeMessage(channel, message));
    }
    return true;
  }

  private static String decodeMessage(Channel channel, ByteString message) {
    Parser<? extends Message> parser =
        switch (channel) {
          case CONSENSUS, CATCH_UP, FAILOVER -> ConsensusMessage.parser();
          case FEED -> FeedMessage.parser();
          case SUBMISSION -> Payload.parser();
          case REPLICA -> ReplicaMessage.parser();
          case TRANSFER -> TransferMessage.parser();
          case PROBE -> ProbeMessage.parser();
          case ENDORSEMENT -> EndorsementMessage.parser();
          case EVIDENCE, HISTORY, CLIENT -> null;
        };
    try {
      return parser == null
          ? message.size() + " bytes"
          : formatMessage(Messages.parseMessage(parser, message));
    } catch (InvalidMessageException e) {
      return message.size() + " malformed bytes";
    }
  }

  /** Returns one line, in which each long byte string is replaced by a short hash. */
  private static String formatMessage(Message message) {
    String text = TextFormat.printer().emittingSingleLine(true).printToString(message);
    return BYTES_LITERAL
        .matcher(text)
        .replaceAll(
            match ->
                match.group().contains("\\")
                    ? "#%04x".formatted(match.group().hashCode() & 0xffff)
                    : "$0");
  }
}
