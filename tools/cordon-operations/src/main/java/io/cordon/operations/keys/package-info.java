/** Operators' signing keys, in files or PKCS#11 tokens. */
package io.cordon.operations.keys;
