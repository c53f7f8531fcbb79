package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.OperatorPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What a new cluster with an old one's data must respect: its operators, and the keys that it
 * retired.
 */
public record CertifiedKeys(OperatorPolicy operators, Set<ByteString> retiredKeys) {
  private static final String EXPORT_ADVICE =
      "'cordon spec export' writes the current spec from the running cluster, or from --backup and --archive";

  /**
   * Refuses a spec with a retired key, and passes those keys on to its genesis. Unless {@code
   * hasNewOperators}, it also refuses other operators, and gives a spec that names none the old
   * cluster's.
   */
  public void applyToSpec(ClusterSpec spec, boolean hasNewOperators) {
    checkNoRetiredKey(spec);
    spec.retiredKeys = List.copyOf(retiredKeys);
    if (hasNewOperators) {
      return;
    }
    if (spec.hasOperators) {
      checkSameOperators(spec);
    } else {
      spec.operatorPublicKeys = operators.getPublicKeysList();
      spec.operatorCount = operators.getPublicKeysCount();
      spec.operatorThreshold = operators.getThreshold();
    }
  }

  private void checkNoRetiredKey(ClusterSpec spec) {
    List<String> owners = new ArrayList<>();
    spec.hosts.stream()
        .filter(host -> host.publicKey() != null && retiredKeys.contains(host.publicKey()))
        .forEach(host -> owners.add("host " + host.name()));
    for (int index = 0; index < spec.operatorPublicKeys.size(); index++) {
      if (retiredKeys.contains(spec.operatorPublicKeys.get(index))) {
        owners.add("operator " + index);
      }
    }
    if (spec.responders.getPublicKeysList().stream().anyMatch(retiredKeys::contains)) {
      owners.add("a responder");
    }
    if (spec.registrars.getPublicKeysList().stream().anyMatch(retiredKeys::contains)) {
      owners.add("a registrar");
    }
    if (!owners.isEmpty()) {
      throw new IllegalArgumentException(
          "the spec has keys that the cluster rotated, removed or excluded: "
              + String.join(", ", owners)
              + "; "
              + EXPORT_ADVICE);
    }
  }

  /** A backup does not list every retired operator key, so any difference could revive one. */
  private void checkSameOperators(ClusterSpec spec) {
    if (spec.operatorCount != operators.getPublicKeysCount()
        || spec.operatorThreshold != operators.getThreshold()
        || !Set.copyOf(spec.operatorPublicKeys).equals(Set.copyOf(operators.getPublicKeysList()))) {
      throw new IllegalArgumentException(
          "the spec's operator keys or threshold differ from the backup's; "
              + EXPORT_ADVICE
              + ", and --new-operators confirms newer ones");
    }
  }
}
