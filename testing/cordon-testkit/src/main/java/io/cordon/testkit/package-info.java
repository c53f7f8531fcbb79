/** The {@code cordon-testkit} commands. See docs/testing.md. */
package io.cordon.testkit;
