/**
 * The leaderless log. {@link io.cordon.consensus.ConsensusLog} is the entry point, and it
 * replicates a {@link io.cordon.consensus.LogApplication}; see docs/consensus.md.
 *
 * <ul>
 *   <li>The interface: {@code Commit}, {@code CommitOutcome}, {@code ApplicationSnapshot}, {@code
 *       ConsensusStatus}, {@code BlockForecast}
 *   <li>Receiving a block, in order: {@code MessageHandler}, {@code LocalLog}, {@code EpochLog},
 *       {@code BlockIntake}, {@code SuspendedBlocks}, {@code Dag}, {@code CompactBlocks}
 *   <li>Blocks and the DAG: {@code Block}, {@code BlockKey}, {@code BlockSource}, {@code DagRound},
 *       {@code Vertex}, {@code IndexSet}, {@code BlockLimits}
 *   <li>Committing and certifying: {@code Committer}, {@code CommitRule}, {@code AnchorSchedule},
 *       {@code Certifier}, {@code LogCheckpoint}, {@code LogStore}, {@code CommitMetrics}
 *   <li>Creating a block: {@code Validator}, {@code Pacer}, {@code ParentSelection}, {@code
 *       HoldingQueries}, {@code BlockBuilder}, {@code RoundInterval}
 *   <li>Choosing the domain's validator: {@code Failover}, {@code Election}, {@code Acceptor},
 *       {@code Replicator}, {@code ColdStart}
 *   <li>Fetching and serving: {@code Peers}, {@code BlockFetcher}, {@code CatchUp}, {@code
 *       ServerRanking}, {@code SnapshotDownload}, {@code LogServer}
 * </ul>
 *
 * <p>Three terms have a local meaning. A <em>vote</em> is a reference to a block of the previous
 * round. A block is a <em>certificate</em> for another if it references Q votes for it. A
 * <em>candidate</em> is a standby in an election.
 */
package io.cordon.consensus;
