/** The interfaces that a replicated service implements. See docs/writing-a-service.md. */
package io.cordon.api;
