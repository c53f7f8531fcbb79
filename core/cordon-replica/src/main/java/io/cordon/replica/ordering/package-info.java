/** Batches requests, votes for batches and collects their receipts. */
package io.cordon.replica.ordering;
