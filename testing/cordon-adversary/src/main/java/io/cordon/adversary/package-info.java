/**
 * A compromised manager, for tests. It has only the keys that it is given, and speaks only to the
 * hosts and clients of their cluster.
 */
package io.cordon.adversary;
