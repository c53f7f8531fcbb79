/** Derives commits from the DAG, and certificates from the attestations in its blocks. */
package io.cordon.consensus.commit;
