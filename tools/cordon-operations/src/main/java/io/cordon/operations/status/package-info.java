/** The health and the load of a running cluster. */
package io.cordon.operations.status;
