/**
 * Builds, verifies and relays proof of misbehaviour. Managers and outsiders use the same checks;
 * see docs/evidence.md.
 *
 * <ul>
 *   <li>Building: {@code EvidenceBuilders}, {@code WrongExecutionBuilder}, {@code ExecutionInput}
 *   <li>Verifying: {@code EvidenceVerifier}, {@code ExecutionDispute}, {@code BlockRecords}, {@code
 *       OrderChains}, {@code Replayer}, {@code EvidenceLimits}, {@code WorkMeter}, {@code Verdict},
 *       {@code UndecidedException}
 *   <li>From an accuser to the log, in order: {@code EvidenceRelay}, {@code Accuser}, {@code
 *       VerifierSelection}, {@code VerificationQueue}, {@code ClaimCheck}, {@code
 *       CorroborationSender}, {@code EvidenceArchive}
 *   <li>The relay's state: {@code RelayContext}, {@code Subject}, {@code AccusingDomain}, {@code
 *       EvidenceStore}
 *   <li>Exclusion records: {@code ExclusionRecords}, {@code RecordVerifier}, {@code
 *       VerifiedExclusion}
 * </ul>
 */
package io.cordon.evidence;
