package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.consensus.ApplicationSnapshot;
import io.cordon.consensus.Commit;
import io.cordon.consensus.CommitOutcome;
import io.cordon.consensus.LogApplication;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.SignedBlockHeader;

/** The base of a decorator that observes or alters some calls of a {@link LogApplication}. */
public abstract class ForwardingLogApplication implements LogApplication {
  private final LogApplication delegate;

  protected ForwardingLogApplication(LogApplication delegate) {
    this.delegate = delegate;
  }

  @Override
  public boolean hasPayload() {
    return delegate.hasPayload();
  }

  @Override
  public ByteString takePayload(int maxBytes) {
    return delegate.takePayload(maxBytes);
  }

  @Override
  public boolean isEventLoopShared() {
    return delegate.isEventLoopShared();
  }

  @Override
  public CommitOutcome applyCommit(Commit commit) {
    return delegate.applyCommit(commit);
  }

  @Override
  public ApplicationSnapshot createSnapshot() {
    return delegate.createSnapshot();
  }

  @Override
  public void restoreSnapshot(ByteString state) {
    delegate.restoreSnapshot(state);
  }

  @Override
  public void onCertified(CommitCertificate certificate) {
    delegate.onCertified(certificate);
  }

  @Override
  public void onEpochChain(EpochChain chain) {
    delegate.onEpochChain(chain);
  }

  @Override
  public void onRoleChanged(boolean validator) {
    delegate.onRoleChanged(validator);
  }

  @Override
  public void onEquivocation(SignedBlockHeader first, SignedBlockHeader second) {
    delegate.onEquivocation(first, second);
  }

  @Override
  public int getProtocolVersion() {
    return delegate.getProtocolVersion();
  }

  @Override
  public long getConfirmedTimeMs() {
    return delegate.getConfirmedTimeMs();
  }
}
