/** Reports checkpoints, and turns others' differing headers and reports into evidence. */
package io.cordon.replica.dispute;
