package io.cordon.gateway;

import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;

/**
 * The codec of one service version.
 *
 * @param jarDigest empty for a service on the class path
 */
public record VersionedCodec(ServiceCodec codec, ByteString jarDigest) {}
