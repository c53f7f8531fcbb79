package io.cordon.testkit.check;

/**
 * A prefix of a candidate execution.
 *
 * @param position the number of certified requests explained so far
 * @param applied 1 for each unknown request that the prefix executes
 */
record SearchNode(int position, ModelState state, PersistentLongArray applied) {}
