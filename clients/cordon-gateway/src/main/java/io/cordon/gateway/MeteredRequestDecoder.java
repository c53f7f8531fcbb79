package io.cordon.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Decodes one connection's requests, and estimates the memory of those that are not yet dispatched.
 */
final class MeteredRequestDecoder extends HttpRequestDecoder {
  /**
   * Each request, header and chunk has a line of its own, and decodes to objects of about this
   * size.
   */
  private static final int LINE_OVERHEAD_BYTES = 256;

  /** Exceeds the objects of the most headers and one further read. Any more lines are in a body. */
  private static final int MAX_OVERHEAD_BYTES = 4 << 20;

  private final IntConsumer estimateListener;
  private int byteCount;
  private int overheadBytes;
  private int completeRequestCount;
  private boolean atRequestEnd;
  private boolean dispatchedDuringRead;

  MeteredRequestDecoder(IntConsumer estimateListener) {
    this.estimateListener = estimateListener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    ByteBuf input = (ByteBuf) message;
    int readBytes = input.readableBytes();
    int readOverheadBytes = countLineFeeds(input) * LINE_OVERHEAD_BYTES;
    dispatchedDuringRead = false;
    super.channelRead(context, message);
    if (dispatchedDuringRead) {
      // Whatever follows the dispatched request is from this read.
      byteCount = 0;
      overheadBytes = 0;
    }
    byteCount += readBytes;
    overheadBytes = Math.min(MAX_OVERHEAD_BYTES, overheadBytes + readOverheadBytes);
    reportEstimate();
  }

  /** Stops counting the oldest complete request. */
  void recordDispatch() {
    completeRequestCount--;
    dispatchedDuringRead = true;
    reportEstimate();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    super.decode(context, input, output);
    boolean complete = !output.isEmpty() && output.getLast() instanceof LastHttpContent;
    completeRequestCount += complete ? 1 : 0;
    atRequestEnd = complete && !input.isReadable();
  }

  private void reportEstimate() {
    if (atRequestEnd && completeRequestCount == 0) {
      byteCount = 0;
      overheadBytes = 0;
    }
    estimateListener.accept(byteCount + overheadBytes);
  }

  private static int countLineFeeds(ByteBuf input) {
    int count = 0;
    for (int index = input.indexOf(input.readerIndex(), input.writerIndex(), (byte) '\n');
        index >= 0;
        index = input.indexOf(index + 1, input.writerIndex(), (byte) '\n')) {
      count++;
    }
    return count;
  }
}
