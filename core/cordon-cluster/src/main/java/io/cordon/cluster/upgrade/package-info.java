/** Continues a log that an earlier release wrote, and activates this build's protocol version. */
package io.cordon.cluster.upgrade;
