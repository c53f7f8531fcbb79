/** What one responder or registrar key can do: quarantine, and enrol or revoke pharmacies. */
package io.cordon.operations.delegate;
