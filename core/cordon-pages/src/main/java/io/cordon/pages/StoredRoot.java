package io.cordon.pages;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;

/** The top record of a stored subtree. A version's has the position {@link NodePosition#ROOT}. */
record StoredRoot(NodePosition position, ByteString hash, RecordAddress address) {}
