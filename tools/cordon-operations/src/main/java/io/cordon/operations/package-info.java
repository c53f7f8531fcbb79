/**
 * The logic of the operator commands, without their options. Most operations return a {@link
 * io.cordon.operations.Report}.
 */
package io.cordon.operations;
