package io.cordon.replica.ordering;

import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Collects q valid signatures of one header, and verifies no more than it needs. */
public final class SignatureCollector {
  /** Each host that delivers headers has one attempt for each signer. */
  private record Attempt(long replicaId, int source) {}

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderEntry entry;
  private final int quorum;
  private final Consumer<List<HeaderSignature>> onComplete;
  private final Set<Attempt> attempts = new HashSet<>();
  private final ArrayDeque<SignedHeader> unverifiedHeaders = new ArrayDeque<>();
  private final List<HeaderSignature> signatures = new ArrayList<>();
  private int verifyingCount;

  SignatureCollector(
      ReplicaContext context,
      ReplicaRole role,
      OrderEntry entry,
      Consumer<List<HeaderSignature>> onComplete) {
    this.context = context;
    this.role = role;
    this.entry = entry;
    this.quorum = Views.getQuorum(role.findViewAt(entry));
    this.onComplete = onComplete;
  }

  /** Takes a header that equals this host's, with a signature that is not verified yet. */
  public void addUnverified(SignedHeader header, int source) {
    HeaderSignature signature = header.getSignature();
    Member signer = role.findSigner(entry, signature.getReplicaId());
    if (signer != null
        && signer.getHost() == signature.getHost()
        && attempts.add(new Attempt(signer.getReplicaId(), source))) {
      unverifiedHeaders.addLast(header);
      verifyNeeded();
    }
  }

  public void addVerified(HeaderSignature signature) {
    if (signatures.size() < quorum && !hasSigner(signature.getReplicaId())) {
      signatures.add(signature);
      if (signatures.size() == quorum) {
        onComplete.accept(signatures);
      }
    }
  }

  /** Returns the current members that may sign the entry and have no verified signature here. */
  List<Long> listMissingSigners() {
    return role.getGroup().getView().getMembersList().stream()
        .map(Member::getReplicaId)
        .filter(id -> role.findSigner(entry, id) != null && !hasSigner(id))
        .toList();
  }

  private void verifyNeeded() {
    Roster roster = context.clusterState.getRoster();
    while (signatures.size() + verifyingCount < quorum
        && unverifiedHeaders.pollFirst() instanceof SignedHeader header) {
      if (hasSigner(header.getSignature().getReplicaId())) {
        continue;
      }
      verifyingCount++;
      context.headerQueue.addJob(
          header.getSignature().getHost(),
          () -> context.isValidHeader(roster, header),
          valid -> {
            verifyingCount--;
            if (valid) {
              addVerified(header.getSignature());
            } else {
              context.metrics.rejectedItems.accept(1);
            }
            verifyNeeded();
          },
          () -> verifyingCount--);
    }
  }

  private boolean hasSigner(long replicaId) {
    for (HeaderSignature collected : signatures) {
      if (collected.getReplicaId() == replicaId) {
        return true;
      }
    }
    return false;
  }
}
