package io.cordon.transport;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.fuzz.ByteMutator;
import io.cordon.fuzz.FuzzTarget;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.runtime.Channel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Mutates a hello and a stream of frames. The outcome must not depend on how TCP splits them. */
public final class FramingTarget implements FuzzTarget {
  private static final ByteString CLUSTER_ID = ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]);
  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  @Override
  public void runCase(RandomGenerator random, Consumer<String> counters) {
    ByteBuf hello = Hello.createRequest(ConnectionKind.CLIENT, CLUSTER_ID).encodeHello();
    byte[] helloMutant =
        ByteMutator.mutateBytes(random, ByteString.copyFrom(hello.nioBuffer())).toByteArray();
    try {
      Hello.decodeHello(
          Unpooled.wrappedBuffer(Arrays.copyOf(helloMutant, Hello.ENCODED_BYTES)), CLUSTER_ID);
    } catch (InvalidMessageException e) {
      counters.accept("hello_rejected");
    }

    ByteBuf frames = Unpooled.buffer();
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      int length = random.nextInt(16) == 0 ? random.nextInt(MAX_MESSAGE_BYTES) : random.nextInt(20);
      frames
          .writeInt(length)
          .writeByte(ByteMutator.drawElement(random, List.of(Channel.values())).getWireId())
          .writeZero(length);
    }
    byte[] stream =
        ByteMutator.mutateBytes(random, ByteString.copyFrom(frames.nioBuffer())).toByteArray();
    List<Object> events = decodeStream(stream, Integer.MAX_VALUE);
    int segmentBytes = 1 + random.nextInt(9) + stream.length / 64;
    checkInvariant(
        events.equals(decodeStream(stream, segmentBytes)),
        "segments of %d bytes decode differently",
        segmentBytes);
    counters.accept(
        !events.isEmpty() && events.getLast() instanceof String ? "rejected" : "accepted");
  }

  private static List<Object> decodeStream(byte[] stream, int segmentBytes) {
    List<Object> events = new ArrayList<>();
    ByteBudget budget = new ByteBudget(MAX_MESSAGE_BYTES);
    ConnectionLimits limits =
        new ConnectionLimits(
            channel -> channel.isBulk() ? ConnectionLimits.FORBIDDEN : MAX_MESSAGE_BYTES,
            budget,
            0,
            budget);
    FrameDecoder decoder =
        new FrameDecoder(limits, (channel, message) -> events.add(Map.entry(channel, message)));
    ByteBuf input = Unpooled.wrappedBuffer(stream);
    try {
      while (input.isReadable()) {
        ByteBuf segment = input.readSlice(Math.min(segmentBytes, input.readableBytes()));
        while (segment.isReadable()) {
          checkInvariant(
              decoder.decodeFrame(segment) != FrameDecoder.Progress.NEEDS_MEMORY,
              "an earlier frame still holds %d bytes",
              budget.getUsedBytes());
        }
      }
    } catch (InvalidMessageException e) {
      events.add(String.valueOf(e.getMessage()));
    }
    decoder.reset();
    checkInvariant(budget.getUsedBytes() == 0, "%d bytes stay reserved", budget.getUsedBytes());
    return events;
  }
}
