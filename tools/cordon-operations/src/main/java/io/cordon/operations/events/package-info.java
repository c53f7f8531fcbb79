/** The certified management history as events for people and for a SIEM. */
package io.cordon.operations.events;
