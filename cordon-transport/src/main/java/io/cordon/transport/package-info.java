/**
 * TLS connections that are pinned to host keys. {@link io.cordon.transport.HostTransport} serves a
 * manager and {@link io.cordon.transport.ClientTransport} a client; see docs/wire-format.md.
 *
 * <ul>
 *   <li>Opening a connection: {@code Dialer}, {@code Acceptor}, {@code Handshake}, {@code Hello},
 *       {@code HostCertificate}, {@code TlsContexts}
 *   <li>Carrying frames: {@code IoLoop}, {@code Link}, {@code ClientConnections}, {@code
 *       Connection}, {@code ConnectionKind}, {@code FrameDecoder}, {@code OutboundQueue}, {@code
 *       TransportCounters}
 *   <li>Limits: {@code DomainLimits}, {@code ConnectionLimits}, {@code RateLimit}, {@code
 *       ByteBudget}, {@code AddressGroups}
 * </ul>
 */
package io.cordon.transport;
