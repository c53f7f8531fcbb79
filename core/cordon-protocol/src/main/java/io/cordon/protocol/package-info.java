/**
 * What all modules share: the verification of certificates, epochs and headers, thresholds and
 * limits. The schemas are in src/main/proto; see docs/wire-format.md.
 */
package io.cordon.protocol;
