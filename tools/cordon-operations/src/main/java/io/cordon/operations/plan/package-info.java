/** A placement's capacity, and its exposure to compromised domains. */
package io.cordon.operations.plan;
