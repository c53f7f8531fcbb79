package io.cordon.replica.store;

/**
 * The position of a copy's replica id in its group. An id can be a member and a learner in turn,
 * always with one copy, and the log never reuses a {@link #RETIRED} one. The feed can skip commits,
 * and with them any intermediate state.
 *
 * <pre>
 * UNKNOWN            to any other
 * CANDIDATE, LEARNER to each other, MEMBER, UNBOUND_MEMBER, RESIGNED, RETIRED
 * MEMBER             to any other
 * UNBOUND_MEMBER     to any other
 * RESIGNED           to RETIRED
 * </pre>
 *
 * A copy that takes another id starts again at {@link #UNKNOWN}. A member's copy takes none.
 */
public enum RoleState {
  /** The feed has not shown the group since the copy was opened or took its id. */
  UNKNOWN,

  /** A learner whose copy the log does not know to be complete. It only follows the shard. */
  CANDIDATE,

  /** A learner that is bound to this complete copy. It votes, endorses and reports. */
  LEARNER,

  /** In the current view. It proposes, votes and signs. */
  MEMBER,

  /** In the current view, but it did not join with this copy. It signs nothing. */
  UNBOUND_MEMBER,

  /** This host has ended the id's service, and the group may still list it. */
  RESIGNED,

  /** The group does not list the id. The copy remains a source for candidates. */
  RETIRED;

  boolean canTransitionTo(RoleState next) {
    return switch (this) {
      case UNKNOWN, CANDIDATE, LEARNER, UNBOUND_MEMBER -> true;
      case MEMBER -> next != UNKNOWN;
      case RESIGNED -> next == RETIRED || next == UNKNOWN;
      case RETIRED -> next == UNKNOWN;
    };
  }
}
