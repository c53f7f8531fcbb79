package io.cordon.replica.store;

/**
 * The position of a copy's replica id in its group. The log never reuses an id, so an id only moves
 * towards {@link #RETIRED}. The feed can skip commits, and with them any intermediate state.
 *
 * <pre>
 * UNKNOWN            to any other
 * CANDIDATE, LEARNER to each other, MEMBER, UNBOUND_MEMBER, RESIGNED, RETIRED
 * MEMBER             to UNBOUND_MEMBER, RESIGNED, RETIRED
 * UNBOUND_MEMBER     to MEMBER, RESIGNED, RETIRED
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
      case UNKNOWN, CANDIDATE, LEARNER -> true;
      case MEMBER -> next == UNBOUND_MEMBER || next == RESIGNED || next == RETIRED;
      case UNBOUND_MEMBER -> next != CANDIDATE && next != LEARNER;
      case RESIGNED -> next == RETIRED || next == UNKNOWN;
      case RETIRED -> next == UNKNOWN;
    };
  }
}
