/**
 * Runs service jars in a child JVM, in which they execute deterministically.
 *
 * <ul>
 *   <li>In the parent: {@code RemoteService}, {@code ConnectionPool}, {@code ContextDispatcher},
 *       {@code ServiceProcess}, {@code ProcessDirectory}, {@code ProcessLauncher}, {@code
 *       ProcessKind}.
 *   <li>In a JVM that precedes the child: {@code JdkPatch}, {@code HostPatch}, {@code
 *       BackportPatch}, {@code JdkEditor}.
 *   <li>In the child: {@code ServiceProcessMain}, {@code CallHandler}, {@code RemoteContext},
 *       {@code InteractiveContext}.
 *   <li>For whole batches: {@code SpeculatedBatch} in the parent, {@code CallTrace}, and in the
 *       child {@code Speculation}, {@code SpeculativeContext}, {@code SpeculativeState}, {@code
 *       SpeculationWatchdog}.
 *   <li>Between them: {@code Connection}, {@code MessageType}, {@code ServiceCode}, {@code
 *       FailureCodec}.
 * </ul>
 */
@NullMarked
package io.cordon.manager.serviceprocess;

import org.jspecify.annotations.NullMarked;
