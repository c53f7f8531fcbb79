/** Reads and verifies every object's changes. See docs/change-feed.md. */
package io.cordon.client.changefeed;
