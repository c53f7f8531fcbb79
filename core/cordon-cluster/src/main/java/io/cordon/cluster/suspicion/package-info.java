/** Counts silence, complaints and corroborations against hosts and domains. */
package io.cordon.cluster.suspicion;
