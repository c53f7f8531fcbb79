/** Prepares, signs, submits and lists operator changes. */
package io.cordon.operations.change;
