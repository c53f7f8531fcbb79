/** The replicated data and its encoding. The rules in the sibling packages change it. */
package io.cordon.cluster.state;
