/** The hosts' side of the change feed. See docs/change-feed.md. */
package io.cordon.replica.changes;
