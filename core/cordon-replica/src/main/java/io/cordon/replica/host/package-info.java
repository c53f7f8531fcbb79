/** The queues, limits and outputs that all copies of a host share. */
package io.cordon.replica.host;
