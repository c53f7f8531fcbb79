/**
 * SQL tables of prescriptions and claims. {@link io.cordon.index.Indexer} keeps them from the
 * change feed, and {@link io.cordon.index.SearchQuery} reads them.
 */
package io.cordon.index;
