package io.cordon.api;

import java.util.Optional;

/**
 * Everything that a {@link Service} may observe or change while it executes one request.
 *
 * <p>A context is valid only during that call and on that thread. Reads see the request's own
 * writes, and the writes take effect together when the call returns. Keys are private to the
 * object. Storage operations are charged against the request's budget, so each of them can throw
 * {@link BudgetExceededException}. A service must not modify an array that it passed in or got
 * back.
 */
public interface ServiceContext {
  /** Returns the value of {@code key}, or nothing if it is absent or has expired. */
  Optional<byte[]> get(byte[] key);

  /** Stores a value that never expires, replacing any earlier value and its expiry. */
  void put(byte[] key, byte[] value);

  /**
   * Stores a value that is visible while the log time is less than {@code expiresAtMs} plus the
   * {@link Service#getRetentionMs retention}, replacing any earlier value and its expiry.
   */
  void put(byte[] key, byte[] value, long expiresAtMs);

  /** Removes {@code key} if it is present. */
  void delete(byte[] key);

  /** Returns the id of the authenticated client that signed the request. */
  long getCallerId();

  /** Returns whether the caller is enrolled with {@code role}, a lower-case name. */
  boolean hasRole(String role);

  /** Returns the batch's log time in milliseconds since the Unix epoch. It never decreases. */
  long getLogTimeMs();

  /** Returns the index of the object that executes the request. */
  int getObjectIndex();

  /** Returns the number of objects in the cluster. */
  int getObjectCount();

  /** Returns one of the service's settings from the genesis file. */
  Optional<String> getSetting(String name);

  /**
   * Charges computation against the request's budget. One unit is comparable to one byte of storage
   * access. A loop whose length depends on the payload should charge for each iteration.
   *
   * @throws BudgetExceededException if the request has now used more than its budget
   */
  void chargeBudget(long units);
}
