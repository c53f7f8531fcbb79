package io.cordon.backup;

/**
 * The number of changes that a command has processed, and the log time up to which it lacks none.
 */
public record FeedSummary(long changeCount, long completeUntilMs) {}
