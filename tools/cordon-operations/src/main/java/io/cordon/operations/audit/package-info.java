/** Verifies receipts, exclusion records and the management history. */
package io.cordon.operations.audit;
