package io.cordon.client;

import com.google.protobuf.ByteString;

/**
 * A receipt that the client accepted, that a member did not confirm, and whose signers have all
 * been excluded or removed since, or may have a pending exclusion. Its result may be wrong, and its
 * request may not have executed.
 */
public record RevokedReceipt(int client, ByteString requestId, int object, long height) {}
