package io.cordon.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Set;

/**
 * The fields that protocol version 3 adds to the records of a block. A build with only version 2
 * skips them whatever they hold, so until version 3 is active they must not make a record invalid.
 */
public final class Version3Fields {
  private static final Set<String> NAMES =
      Set.of(
          "cordon.Corroboration.order_view",
          "cordon.MissingBatch.endorser_host",
          "cordon.MissingBatch.expiry_ms",
          "cordon.OperatorChange.allow_loss_of_objects",
          "cordon.OperatorChange.previous_retention_ms",
          "cordon.RestoreObject.backup_height",
          "cordon.ServiceVersion.containment_version");

  private Version3Fields() {}

  /** Returns the untrusted encoding {@code bytes} of a {@code type} without those fields. */
  public static ByteString removeFields(Descriptor type, ByteString bytes)
      throws InvalidMessageException {
    try {
      return copyEarlierFields(type, bytes);
    } catch (IOException e) {
      throw new InvalidMessageException("malformed message: %s", e);
    }
  }

  /** No schema is recursive, which bounds the depth. */
  private static ByteString copyEarlierFields(Descriptor type, ByteString bytes)
      throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    byte[] buffer = new byte[bytes.size()];
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    while (!input.isAtEnd()) {
      int offset = input.getTotalBytesRead();
      int tag = input.readTag();
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && NAMES.contains(field.getFullName())) {
        input.skipField(tag);
      } else if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        output.writeBytes(
            field.getNumber(), copyEarlierFields(field.getMessageType(), input.readBytes()));
      } else {
        input.skipField(tag);
        output.writeRawBytes(bytes.substring(offset, input.getTotalBytesRead()));
      }
      if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP) {
        throw new IOException("an end-group tag has no start");
      }
    }
    return ByteString.copyFrom(buffer, 0, output.getTotalBytesWritten());
  }
}
