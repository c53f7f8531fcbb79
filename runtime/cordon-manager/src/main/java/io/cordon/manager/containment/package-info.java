/**
 * Turns the usual mistakes of a service jar into a rejection that is the same on every replica. It
 * is no defence against a jar that is written to do harm.
 */
package io.cordon.manager.containment;
