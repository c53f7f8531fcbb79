package io.cordon.simulator.faults;

/** A fault that has started, and the action that ends it. */
record ActiveFault(String description, Runnable undo) {}
