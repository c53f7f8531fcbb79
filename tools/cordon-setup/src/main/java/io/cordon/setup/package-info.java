/** Describing, creating and launching clusters. */
package io.cordon.setup;
