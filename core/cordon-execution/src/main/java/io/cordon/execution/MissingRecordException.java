package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;

/** No version of a {@link PageStore} has a record, because its state has outlived its versions. */
public final class MissingRecordException extends IOException {
  private static final long serialVersionUID = 1;

  public MissingRecordException(ByteString hash) {
    super("no stored version has the hash " + Digests.formatHex(hash));
  }
}
