package io.cordon.manager.serviceprocess;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One end of a socket to or from the service process. It carries one call at a time. */
final class Connection implements AutoCloseable {
  private static final MessageType[] MESSAGE_TYPES = MessageType.values();
  private static final int NULL_LENGTH = -1;
  private static final int BUFFER_BYTES = 64 << 10;

  final DataInputStream input;
  final DataOutputStream output;
  private final SocketChannel channel;

  Connection(SocketChannel channel) {
    this.channel = channel;
    input =
        new DataInputStream(
            new BufferedInputStream(Channels.newInputStream(channel), BUFFER_BYTES));
    output =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
  }

  void writeType(MessageType type) throws IOException {
    writeConstant(type);
  }

  @SuppressWarnings("EnumOrdinal") // Both processes run one build.
  void writeConstant(Enum<?> constant) throws IOException {
    output.writeByte(constant.ordinal());
  }

  /** Sends the buffered output, and waits for the next message. */
  MessageType awaitMessage() throws IOException {
    output.flush();
    return readType();
  }

  MessageType readType() throws IOException {
    return MESSAGE_TYPES[input.readByte()];
  }

  void writeBytes(byte @Nullable [] bytes) throws IOException {
    writeLimitedBytes(bytes, Integer.MAX_VALUE);
  }

  /** Sends at most one byte beyond {@code limit}, which suffices for the receiver's refusal. */
  void writeLimitedBytes(byte @Nullable [] bytes, int limit) throws IOException {
    if (bytes == null) {
      output.writeInt(NULL_LENGTH);
    } else {
      int length = bytes.length > limit ? limit + 1 : bytes.length;
      output.writeInt(length);
      output.write(bytes, 0, length);
    }
  }

  byte @Nullable [] readNullableBytes() throws IOException {
    int length = input.readInt();
    if (length == NULL_LENGTH) {
      return null;
    }
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }

  byte[] readBytes() throws IOException {
    return requireNonNull(readNullableBytes());
  }

  /** A charset would replace unpaired surrogates. */
  void writeString(@Nullable String text) throws IOException {
    output.writeInt(text == null ? NULL_LENGTH : text.length() * Character.BYTES);
    if (text != null) {
      output.writeChars(text);
    }
  }

  @Nullable String readNullableString() throws IOException {
    byte[] bytes = readNullableBytes();
    return bytes == null ? null : ByteBuffer.wrap(bytes).asCharBuffer().toString();
  }

  String readString() throws IOException {
    return requireNonNull(readNullableString());
  }

  void writeStrings(List<String> texts) throws IOException {
    output.writeInt(texts.size());
    for (String text : texts) {
      writeString(text);
    }
  }

  List<String> readStrings() throws IOException {
    List<String> texts = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      texts.add(readString());
    }
    return texts;
  }

  void writeSettings(Map<String, String> settings) throws IOException {
    output.writeInt(settings.size());
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      writeString(setting.getKey());
      writeString(setting.getValue());
    }
  }

  Map<String, String> readSettings() throws IOException {
    Map<String, String> settings = new TreeMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      settings.put(readString(), readString());
    }
    return settings;
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException _) {
      // No call depends on the connection any more.
    }
  }

  /** Writes the fields of a message. */
  interface Encoder {
    void writeFields() throws IOException;
  }
}
