/** Names the domains that misbehave without proof. It reads the sanctions, and causes none. */
package io.cordon.cluster.attribution;
