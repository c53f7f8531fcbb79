/** Empties hosts, and decides when they are safe to stop. */
package io.cordon.operations.drain;
