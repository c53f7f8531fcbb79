/**
 * TLS connections that are pinned to host keys. {@link io.cordon.transport.HostTransport} serves a
 * manager and {@link io.cordon.transport.ClientTransport} a client; see docs/wire-format.md.
 *
 * <ul>
 *   <li>Opening a connection: {@code Dialer}, {@code NameResolver}, {@code ConnectAttempts}, {@code
 *       Acceptor}, {@code Handshake}, {@code Hello}, {@code HostCertificate}, {@code TlsContexts}
 *   <li>Carrying frames: {@code IoLoop}, {@code Link}, {@code AcknowledgementMonitor}, {@code
 *       KeepAliveMonitor}, {@code ClientConnections}, {@code Connection}, {@code ConnectionKind},
 *       {@code FrameDecoder}, {@code OutboundQueue}, {@code TransportCounters}
 *   <li>Scheduling and limits: {@code InboundPriorities}, {@code InboundScheduler}, {@code
 *       HandshakeGate}, {@code PausableReader}, {@code ConnectionLimits}, {@code ByteBudget},
 *       {@code AddressGroups}, {@code DescriptorLimits}
 * </ul>
 */
package io.cordon.transport;
