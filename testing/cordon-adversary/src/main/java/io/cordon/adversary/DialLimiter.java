package io.cordon.adversary;

import io.cordon.protocol.TokenBucket;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import java.util.BitSet;

/**
 * Limits the rate at which behaviors address further hosts. Hundreds of simultaneous handshakes
 * would stall a one-core host, and turn a flood into withholding.
 */
final class DialLimiter {
  /** A cluster of this size is never limited. */
  private static final int BURST_HOSTS = 40;

  private final HostContext context;
  private final Environment environment;
  private final TokenBucket dials;
  private final BitSet addressedHosts = new BitSet();

  DialLimiter(HostContext context, int hostsPerSecond) {
    this.context = context;
    environment = context.environment();
    dials = new TokenBucket(hostsPerSecond, BURST_HOSTS, environment.getMonotonicTimeMs());
  }

  /** Returns the node's context, whose receivers are exempt from the limit. */
  HostContext createNodeContext() {
    return InterceptedEnvironment.wrapContext(
        context,
        (host, channel, message) -> {
          addressedHosts.set(host);
          environment.getNetwork().send(host, channel, message);
        });
  }

  /** Returns the behaviors' context, which drops the messages above the limit. */
  HostContext createBehaviorContext() {
    return InterceptedEnvironment.wrapContext(
        context,
        (host, channel, message) -> {
          if (addressedHosts.get(host) || dials.tryAcquire(1, environment.getMonotonicTimeMs())) {
            addressedHosts.set(host);
            environment.getNetwork().send(host, channel, message);
          }
        });
  }
}
