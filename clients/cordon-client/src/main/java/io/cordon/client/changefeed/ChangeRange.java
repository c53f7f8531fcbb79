package io.cordon.client.changefeed;

import io.cordon.client.Outcome;
import io.cordon.protocol.proto.ChangeBlock;
import java.util.List;
import java.util.Optional;

/**
 * Consecutive verified blocks of one object.
 *
 * @param blocks empty if only the watermark has advanced
 * @param end the position after them
 * @param headReceipt present if they end at a certified head. Its record proves this range and all
 *     earlier ones to {@link CertifiedHead#verifyRecord}.
 */
public record ChangeRange(
    int object,
    List<ChangeBlock> blocks,
    ObjectCursor end,
    Optional<Outcome.Certified> headReceipt) {}
