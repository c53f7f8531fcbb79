package io.cordon.cluster.upgrade;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decodes a block's records as the release of their protocol version did. That release skipped the
 * fields of later versions whatever they held, and a hostile domain can have written them.
 */
public final class ReleasedSchemas {
  private record Field(String messageName, int number) {}

  /** Each message that a {@code Payload} can contain, with its field numbers. */
  private static final String VERSION_2_FIELDS =
      """
      AbandonHeights 1 2 140 141
      AddHost 1 2
      ChangeFragment 1 2 3
      CheckpointReport 1 2 3 4 5 6
      Client 1 2 3 4 5 6
      Corroboration 1 2 3 4
      DrainRequest 1 2 3
      HeaderMarker 1 2
      Host 1 2 3 4 5 6 7 8
      HostReport 1 2
      Join 1 2 3 4 5 50
      MemoryReport 1 2
      MissingBatch 1 2
      MoveHost 1 2 3 4
      OperatorAction 1 2 3 4 5 6 7 8 9 10 11 40 41 80 81
      OperatorChange 1 2 40
      OperatorPolicy 1 2
      OperatorSignature 1 2 3
      Payload 1 4 5 6 9 10 11 14 15 16 17 18 50 51 190
      RestoreObject 1 2 3
      ServiceSetting 1 2
      ServiceVersion 1 2 3 90
      SetReplicaCount 1 2
      SetStandbys 1 2
      SignedOperatorChange 1 2
      Vote 1 2 3 4 5 6
      VoteColumns 1 2 3 4 5
      WrongRoot 1 2 3 4 5 6
      """;

  private static final String VERSION_3_ADDITIONS =
      """
      Corroboration 5
      MissingBatch 3 4
      OperatorChange 41 70
      RestoreObject 4
      ServiceVersion 91
      """;

  private static final String VERSION_4_ADDITIONS =
      """
      Bundle 1
      BundleVote 1 2 3 4
      BundledBatch 1 2 3 4
      Client 7 8
      OperatorAction 12 13
      OperatorChange 3
      Payload 19 20
      RotateClientKey 1 2
      Vote 7 8
      """;

  private static final String VERSION_5_ADDITIONS =
      """
      AbandonHeights 142 143 144
      Corroboration 6 7
      DisputedMember 1 2
      FencedReplica 1 2
      OperatorAction 82 83
      SignedOperatorChange 3
      """;

  /** One element for each version from {@link Limits#MIN_PROTOCOL_VERSION}, except the current. */
  private static final List<Set<Field>> FIELDS_BY_VERSION =
      List.of(
          parseFields(VERSION_2_FIELDS),
          parseFields(VERSION_2_FIELDS + VERSION_3_ADDITIONS),
          parseFields(VERSION_2_FIELDS + VERSION_3_ADDITIONS + VERSION_4_ADDITIONS),
          parseFields(
              VERSION_2_FIELDS + VERSION_3_ADDITIONS + VERSION_4_ADDITIONS + VERSION_5_ADDITIONS));

  private ReleasedSchemas() {}

  /** Decodes untrusted {@code bytes} with only the fields that {@code protocolVersion} has. */
  public static <T extends Message> T parseMessage(
      Parser<T> parser, ByteString bytes, int protocolVersion) throws InvalidMessageException {
    if (protocolVersion == Limits.MAX_PROTOCOL_VERSION) {
      return Messages.parseReleased(parser, bytes);
    }
    Set<Field> fields = FIELDS_BY_VERSION.get(protocolVersion - Limits.MIN_PROTOCOL_VERSION);
    try {
      Descriptor type = parser.parseFrom(ByteString.EMPTY).getDescriptorForType();
      return Messages.parseReleased(
          parser, copyFields(fields, type, bytes), Messages.getObjectLimit(bytes.size()));
    } catch (IOException e) {
      throw new InvalidMessageException("malformed message: %s", e);
    }
  }

  private static Set<Field> parseFields(String table) {
    Set<Field> fields = new HashSet<>();
    for (String line : table.lines().toList()) {
      String[] words = line.split(" ", -1);
      for (int index = 1; index < words.length; index++) {
        fields.add(new Field(words[0], Integer.parseInt(words[index])));
      }
    }
    return fields;
  }

  /** No schema is recursive, which bounds the depth. */
  private static ByteString copyFields(Set<Field> fields, Descriptor type, ByteString bytes)
      throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    byte[] buffer = new byte[bytes.size()];
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    while (!input.isAtEnd()) {
      int offset = input.getTotalBytesRead();
      int tag = input.readTag();
      if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP) {
        throw new IOException("an end-group tag has no start");
      }
      int number = WireFormat.getTagFieldNumber(tag);
      FieldDescriptor field = type.findFieldByNumber(number);
      if (!fields.contains(new Field(type.getName(), number))) {
        input.skipField(tag);
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        output.writeBytes(number, copyFields(fields, field.getMessageType(), input.readBytes()));
      } else {
        input.skipField(tag);
        output.writeRawBytes(bytes.substring(offset, input.getTotalBytesRead()));
      }
    }
    return ByteString.copyFrom(buffer, 0, output.getTotalBytesWritten());
  }
}
