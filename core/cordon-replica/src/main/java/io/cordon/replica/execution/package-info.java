/** Executes one copy's heights in order. */
package io.cordon.replica.execution;
