package io.cordon.protocol;

import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.CertifiedNames;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.EpochDelta;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.Parameters;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable verified sequence of memberships, from the genesis file on, with the names of the
 * clients.
 */
public final class EpochChain {
  private final ClusterIdentity cluster;
  private final List<EpochChange> changes;
  private final List<EpochDelta> deltas;
  private final List<Roster> rosters;
  private final CertifiedNames clientNames;

  /** Creates the chain that has only epoch 0. */
  public EpochChain(ClusterIdentity cluster) {
    this(
        cluster,
        List.of(),
        List.of(),
        List.of(cluster.getGenesisRoster()),
        CertifiedNames.getDefaultInstance());
  }

  private EpochChain(
      ClusterIdentity cluster,
      List<EpochChange> changes,
      List<EpochDelta> deltas,
      List<Roster> rosters,
      CertifiedNames clientNames) {
    this.cluster = cluster;
    this.changes = changes;
    this.deltas = deltas;
    this.rosters = rosters;
    this.clientNames = clientNames;
  }

  /** Verifies {@code newChanges} and returns the longer chain. Known epochs are skipped. */
  public EpochChain extendChain(List<EpochChange> newChanges) throws InvalidMessageException {
    return extendChain(newChanges, cluster);
  }

  /** As {@link #extendChain(List)}. A null {@code verifier} trusts the certificates. */
  public EpochChain extendChain(List<EpochChange> newChanges, @Nullable ClusterIdentity verifier)
      throws InvalidMessageException {
    EpochChain chain = this;
    for (EpochChange change : newChanges) {
      if (change.getMembership().getEpoch() > chain.getRoster().getEpoch()) {
        if (verifier != null) {
          Certificates.verifyMinimalCertificate(
              verifier,
              chain.getRoster(),
              change.getCertificate(),
              EpochTransition.getAttesterCount(verifier, chain.getRoster()));
        }
        chain = chain.appendTrusted(change);
      }
    }
    return chain;
  }

  /**
   * Returns the chain of another history, as proof of a fork and never for adoption. If one of
   * {@code otherChanges} gives a known epoch another membership, the chain branches there. Hosts of
   * f + 1 domains that are still active must have attested that change, so one of them is correct.
   */
  public EpochChain verifyOtherHistory(List<EpochChange> otherChanges)
      throws InvalidMessageException {
    for (EpochChange change : otherChanges) {
      long epoch = change.getMembership().getEpoch();
      if (epoch > 0
          && epoch < rosters.size()
          && !getRoster(epoch).getMembership().equals(change.getMembership())) {
        List<Integer> attesters =
            change.getCertificate().getAttestationsList().stream()
                .map(Attestation::getHost)
                .toList();
        if (Certificates.lacksActiveAttesters(attesters, getRoster())) {
          throw new InvalidMessageException(
              "another membership of epoch %d has active attesters in at most %d domains",
              epoch, getRoster().getMaxFaulty());
        }
        return getPrefix((int) epoch - 1).extendChain(List.of(change)).extendChain(otherChanges);
      }
    }
    return extendChain(otherChanges);
  }

  /**
   * As {@link #extendChain(List)}. Each delta is verified before the next is expanded, so forged
   * ones cost the memory of one membership.
   */
  public EpochChain applyDeltas(List<EpochDelta> newDeltas) throws InvalidMessageException {
    EpochChain chain = this;
    for (EpochDelta delta : newDeltas) {
      Membership previous = chain.getRoster().getMembership();
      if (delta.getMembership().getEpoch() > previous.getEpoch()) {
        chain = chain.extendChain(List.of(EpochDeltas.expandDelta(previous, delta)));
      }
    }
    return chain;
  }

  /** Appends a change whose certificate this host, or another of its domain, has verified. */
  public EpochChain appendTrusted(EpochChange change) throws InvalidMessageException {
    long expectedEpoch = getRoster().getEpoch() + 1;
    if (change.getMembership().getEpoch() != expectedEpoch) {
      throw new InvalidMessageException(
          "membership is of epoch %d, expected %d",
          change.getMembership().getEpoch(), expectedEpoch);
    }
    // The digest comes first: only a certified membership is safe to index.
    if (!MessageDigests.hashMembership(change.getMembership())
        .equals(change.getCertificate().getStatement().getSummary().getMembershipDigest())) {
      throw new InvalidMessageException(
          "membership of epoch %d does not match its certificate", expectedEpoch);
    }
    EpochDelta delta = EpochDeltas.createDelta(getRoster().getMembership(), change);
    // With shared entries, an epoch costs one reference for each unchanged host.
    EpochChange expanded = EpochDeltas.expandDelta(getRoster().getMembership(), delta);
    EpochChange retained = expanded.equals(change) ? expanded : change;
    return new EpochChain(
        cluster,
        append(changes, retained),
        append(deltas, delta),
        append(rosters, new Roster(retained.getMembership())),
        clientNames);
  }

  /** Verifies {@code names}, whose certificate may be of any epoch of the chain. */
  public EpochChain withClientNames(CertifiedNames names) throws InvalidMessageException {
    CommitStatement statement = names.getCertificate().getStatement();
    Certificates.verifyMinimalCertificate(
        cluster, getRoster(statement.getEpoch()), names.getCertificate());
    if (!EnrolledClients.hashNames(names.getNames())
        .equals(statement.getSummary().getClientNamesDigest())) {
      throw new InvalidMessageException("client_names do not match their certificate");
    }
    return new EpochChain(cluster, changes, deltas, rosters, names);
  }

  /** Returns the default instance if the certificate of the names {@link #isForgeable}. */
  public CertifiedNames getClientNames() {
    return isForgeable(clientNames.getCertificate().getStatement())
        ? CertifiedNames.getDefaultInstance()
        : clientNames;
  }

  /** It is empty if the client was enrolled after the certificate of {@link #getClientNames}. */
  public Optional<String> findClientName(int clientId) {
    return Stream.concat(
            cluster.getGenesis().getClientsList().stream(),
            getClientNames().getNames().getClientsList().stream())
        .filter(client -> client.getId() == clientId)
        .map(Client::getName)
        .findFirst();
  }

  public Parameters getParameters() {
    return cluster.getParameters();
  }

  /** Returns the membership of the last epoch. */
  public Roster getRoster() {
    return rosters.getLast();
  }

  public Roster getRoster(long epoch) throws InvalidMessageException {
    if (epoch < 0 || epoch >= rosters.size()) {
      throw new InvalidMessageException(
          "epoch %d is not in the chain, which ends at %d", epoch, rosters.size() - 1);
    }
    return rosters.get((int) epoch);
  }

  /**
   * Returns the chain that ends at {@code lastEpoch}, which must be in this chain, without client
   * names.
   */
  public EpochChain getPrefix(int lastEpoch) {
    return new EpochChain(
        cluster,
        changes.subList(0, lastEpoch),
        deltas.subList(0, lastEpoch),
        rosters.subList(0, lastEpoch + 1),
        CertifiedNames.getDefaultInstance());
  }

  /** Returns the active hosts that are or have been standbys of {@code domain}. */
  public List<Integer> listStandbysOfAllEpochs(int domain) {
    return rosters.stream()
        .flatMap(roster -> roster.getStandbys(domain).stream())
        .distinct()
        .filter(getRoster()::isActiveHost)
        .toList();
  }

  /** Returns the changes in order; element i starts epoch i + 1. */
  public List<EpochChange> getChanges() {
    return changes;
  }

  /** Returns the changes that a party at {@code knownEpoch}, an untrusted value, lacks. */
  public List<EpochChange> getChangesAfter(long knownEpoch) {
    return changes.subList(Math.clamp(knownEpoch, 0, changes.size()), changes.size());
  }

  /** As {@link #getChangesAfter}, without the entries that an epoch leaves unchanged. */
  public List<EpochDelta> getDeltasAfter(long knownEpoch) {
    return deltas.subList(Math.clamp(knownEpoch, 0, deltas.size()), deltas.size());
  }

  /** Returns the largest f of {@code epoch}, which must be in this chain, and all later epochs. */
  public int getMaxFaultySince(long epoch) {
    return rosters.stream().skip(epoch).mapToInt(Roster::getMaxFaulty).max().orElseThrow();
  }

  /**
   * Returns whether a later epoch tolerates as many hostile domains as a certificate of {@code
   * statement} needs. The statement that ends an epoch of this chain is authentic regardless.
   */
  public boolean isForgeable(CommitStatement statement) {
    long epoch = statement.getEpoch();
    return epoch >= 0
        && epoch < changes.size()
        && getMaxFaultySince(epoch) > rosters.get((int) epoch).getMaxFaulty()
        && !getFinalStatement(epoch).equals(statement);
  }

  /** Returns the statement that ends {@code epoch}, which must precede the last epoch. */
  public CommitStatement getFinalStatement(long epoch) {
    return changes.get((int) epoch).getCertificate().getStatement();
  }

  /**
   * Returns the last epoch that both chains have.
   *
   * @throws InvalidMessageException if {@code other} ends an epoch with another statement
   */
  public int verifyCommonPrefix(EpochChain other) throws InvalidMessageException {
    return verifyCommonPrefix(other.deltas);
  }

  /** As {@link #verifyCommonPrefix(EpochChain)}, for the deltas of a chain, verified or not. */
  public int verifyCommonPrefix(List<EpochDelta> otherDeltas) throws InvalidMessageException {
    int commonEpoch = Math.min(deltas.size(), otherDeltas.size());
    for (int epoch = 0; epoch < commonEpoch; epoch++) {
      if (!getFinalStatement(epoch)
          .equals(otherDeltas.get(epoch).getCertificate().getStatement())) {
        throw new InvalidMessageException(
            "the certificate that ends epoch %d is not in the known chain, so it is forged or of another history",
            epoch);
      }
    }
    return commonEpoch;
  }

  private void checkUnforgeable(CommitStatement statement) throws InvalidMessageException {
    if (isForgeable(statement)) {
      throw new InvalidMessageException(
          "a certificate of epoch %d is not in the known chain, in which f has since risen to %d",
          statement.getEpoch(), getMaxFaultySince(statement.getEpoch()));
    }
  }

  /** Verifies an unforgeable certificate of any epoch of the chain and returns its minimal form. */
  public CommitCertificate minimizeCertificate(CommitCertificate certificate)
      throws InvalidMessageException {
    checkUnforgeable(certificate.getStatement());
    Roster roster = getRoster(certificate.getStatement().getEpoch());
    return Certificates.minimizeCertificate(cluster, roster, certificate);
  }

  private static <T> List<T> append(List<T> list, T element) {
    List<T> longer = new ArrayList<>(list);
    longer.add(element);
    return List.copyOf(longer);
  }
}
