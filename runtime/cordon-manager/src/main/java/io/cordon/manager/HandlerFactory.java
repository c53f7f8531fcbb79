package io.cordon.manager;

import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;

/** Builds the logic that a {@link Manager} drives. It is called once, on the event loop. */
@FunctionalInterface
public interface HandlerFactory {
  EventHandler createHandler(HostContext context, ServiceResolver services);
}
