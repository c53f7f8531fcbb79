/**
 * The manager process. {@link io.cordon.manager.Manager} gives a {@code Node} its sockets, stores
 * and threads; see docs/manager.md.
 *
 * <ul>
 *   <li>Start: {@code ManagerMain}, {@code HandlerFactory}, {@code HostDirectory}, {@code
 *       ManagerConfig}, {@code ClusterFiles}, {@code JvmOptions}, {@code SystemdNotifier}, {@code
 *       CollectionTrigger}, {@code TrainedClasses}, {@code WarmUpThread}, {@code
 *       BackgroundPriority}
 *   <li>The environment of the cores: {@code SystemEnvironment}, {@code EventLoop}, {@code
 *       WorkerPool}, {@code LoopMonitor}, {@code ThreadBusyTime}, {@code DiskSpaceMonitor}, {@code
 *       HeapMonitor}
 *   <li>Service jars and state files: {@code ServiceCatalog}, {@code ServiceJar}, {@code
 *       StateFile}, {@code InitialStateFiles}
 *   <li>Monitoring: {@code MonitoringServer}, {@code LoopQuery}, {@code MetricRegistry}, {@code
 *       PrometheusExporter}, {@code StatusPage}, {@code HtmlWriter}
 *   <li>Logs: {@code LogConfigurator}, {@code JsonLogLayout}, {@code StandardError}, {@code
 *       DroppingOutputStream}
 * </ul>
 */
package io.cordon.manager;
