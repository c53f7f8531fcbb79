/** The change feed as JSON Lines, with a cursor file. */
package io.cordon.operations.feed;
