package io.cordon.client;

import io.cordon.client.SigningQueue.Submission;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Refuses a request before it is signed if its key is known to be revoked. A request that was sent
 * stays unknown, because a delayed copy executes if the key becomes valid before the deadline. It
 * is thread-safe and does not block.
 */
final class RevokedKeyFilter {
  private final Revocations revocations;
  private final Consumer<Submission> sender;

  RevokedKeyFilter(Revocations revocations, Consumer<Submission> sender) {
    this.revocations = revocations;
    this.sender = sender;
  }

  void submitRequest(Submission submission) {
    long deadlineMs = revocations.estimateDeadlineMs(submission.expiryNs());
    if (!revocations.isKnownAsRevoked(submission.key(), deadlineMs)) {
      sendRequest(submission);
      return;
    }
    confirmRevocation(
        submission,
        deadlineMs,
        revoked -> {
          if (revoked) {
            submission
                .callback()
                .accept(
                    new Outcome.Refused(
                        Outcome.RefusalCause.KEY_REVOKED,
                        Revocations.describeRevocation(submission.key())));
          } else {
            sendRequest(submission);
          }
        });
  }

  private void sendRequest(Submission submission) {
    sender.accept(submission.withCallback(outcome -> explainOutcome(submission, outcome)));
  }

  private void explainOutcome(Submission submission, Outcome outcome) {
    if (outcome
        instanceof
        Outcome.Unknown(_, Outcome.Rejection(long historyLength, long deadlineMs, _), _)) {
      Outcome explained =
          new Outcome.Unknown(
              Revocations.describeRevocation(submission.key()),
              new Outcome.Rejection(historyLength, deadlineMs, true));
      confirmRevocation(
          submission,
          deadlineMs,
          revoked -> submission.callback().accept(revoked ? explained : outcome));
    } else {
      submission.callback().accept(outcome);
    }
  }

  /** Runs {@code callback} once, at the latest when the submission expires. */
  private void confirmRevocation(
      Submission submission, long deadlineMs, Consumer<Boolean> callback) {
    ClientKey key = submission.key();
    var _ =
        CompletableFuture.supplyAsync(
                () -> revocations.confirmRevocation(key, deadlineMs), Thread::startVirtualThread)
            .completeOnTimeout(
                false, submission.expiryNs() - System.nanoTime(), TimeUnit.NANOSECONDS)
            .whenComplete((revoked, failure) -> callback.accept(failure == null && revoked));
  }
}
