/** The pages that show one host's view of the cluster, of a host and of an object. */
package io.cordon.manager.status;
