/** The genesis, epoch and key files, and durable file creation. No core may use this package. */
package io.cordon.protocol.files;
