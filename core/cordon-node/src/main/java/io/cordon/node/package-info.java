/**
 * One host. {@link io.cordon.node.Node} constructs the cores and routes every message; see
 * docs/architecture.md.
 *
 * <ul>
 *   <li>On standbys: {@code Standby}, {@code HostMonitor}, {@code CertifiedStateCache}, {@code
 *       HistoryStore}, {@code HistoryRepair}, {@code EvidenceRepair}
 *   <li>The feed, from the validator to its hosts and back: {@code FeedPublisher}, {@code
 *       FeedCursor}, {@code FeedMessages}, {@code FeedSubscriber}, {@code SubmissionBuffer}, {@code
 *       FeedBacklog}, {@code FeedRouter}, {@code FeedPosition}, {@code StateProofCopy}
 *   <li>Client calls other than requests: {@code QueryHandler}, {@code QueryBudget}, {@code
 *       DataQueries}, {@code DrainController}
 *   <li>Peers: {@code PeerClassifier}, {@code FloodMonitor}
 *   <li>Monitoring: {@code ClusterGauges}, {@code ClusterOverview}, {@code EventTimeline}
 * </ul>
 */
package io.cordon.node;
