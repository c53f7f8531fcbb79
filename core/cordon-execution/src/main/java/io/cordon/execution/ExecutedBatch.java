package io.cordon.execution;

import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import java.util.List;

/**
 * The outcome of one height.
 *
 * @param results one for each request of the batch, in order
 * @param resultsTree gives the paths from the results to the header's results root
 * @param usedUnits the work done, as {@link ExecutionLimits} measures it
 * @param horizonMs the {@link ExpiryHorizon} of the batch, which an object's own can exceed
 * @param newRequestBytes the size of the signed requests that called the service
 * @param repeats the unexpired requests whose id has also been signed with another expiry
 * @param retainedResults the results that requests with a retention have stored or extended
 * @param failures the class and location of each exception of the service, for this host's log
 * @param changeBlocks the requests that wrote, in one block for each object, by ascending object
 * @param clientIds the client of each request
 * @param objects the object of each request, or -1 if the shard does not have it
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record ExecutedBatch(
    ObjectState state,
    List<Result> results,
    MerkleTree resultsTree,
    ResultHeader header,
    long usedUnits,
    long horizonMs,
    int newRequestBytes,
    List<Request> repeats,
    List<RetainedResult> retainedResults,
    List<String> failures,
    List<EncodedBlock> changeBlocks,
    int[] clientIds,
    int[] objects) {
  /** An entry of the deduplication table, which does not itself name its client. */
  public record RetainedResult(int client, int byteCount, long expiresAtMs) {}

  /** {@code equalState} has the same root. */
  public ExecutedBatch withState(ObjectState equalState) {
    return new ExecutedBatch(
        equalState,
        results,
        resultsTree,
        header,
        usedUnits,
        horizonMs,
        newRequestBytes,
        repeats,
        retainedResults,
        failures,
        changeBlocks,
        clientIds,
        objects);
  }
}
