/** The Java client. It trusts the genesis file and no single host. */
package io.cordon.client;
