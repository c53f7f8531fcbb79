/**
 * Checks client histories against P1. The model of the service is written from its documentation
 * and must not use {@code io.cordon.prescriptions}, so that a bug there cannot hide itself.
 */
package io.cordon.testkit.check;
