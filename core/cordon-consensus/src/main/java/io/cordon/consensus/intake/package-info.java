/**
 * Verifies received blocks and holds them until their parents are in the DAG. A block passes {@code
 * EarlyBlocks}, {@code CompactBlocks}, {@code BlockIntake} and {@code SuspendedBlocks}, in that
 * order.
 */
package io.cordon.consensus.intake;
