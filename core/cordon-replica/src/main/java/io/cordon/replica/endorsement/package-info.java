/**
 * Endorsements, with which more than f domains vouch for the results of a smaller group. {@link
 * io.cordon.replica.endorsement.EndorsementRequester} is a member's side, and {@link
 * io.cordon.replica.endorsement.Endorser} that of a host outside the group.
 */
package io.cordon.replica.endorsement;
