/** Sends JSON requests with the active service version's codec. */
package io.cordon.operations.request;
