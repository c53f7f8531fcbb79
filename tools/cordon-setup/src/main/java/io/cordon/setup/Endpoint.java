package io.cordon.setup;

/** Where a host listens for peers and clients ({@code port}) and for health checks. */
public record Endpoint(String address, int port, int httpPort) {}
