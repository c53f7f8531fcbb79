package io.cordon.evidence;

import io.cordon.protocol.proto.WrongRoot;
import org.jspecify.annotations.Nullable;

/**
 * What valid evidence proves.
 *
 * @param accusedHost the host that misbehaved; if it has been removed, nobody is to be excluded
 * @param wrongRoot present if re-execution gave another state root than the host signed
 */
public record Verdict(int accusedHost, @Nullable WrongRoot wrongRoot) {}
