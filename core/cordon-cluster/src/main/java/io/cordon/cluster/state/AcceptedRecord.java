package io.cordon.cluster.state;

import io.cordon.protocol.proto.BlockRecord;

/**
 * A report or join that the state machine accepted, and that evidence may need.
 *
 * @param blockIndex the position of its block in the commit
 * @param record without the block's header and content
 */
public record AcceptedRecord(int blockIndex, BlockRecord record) {}
