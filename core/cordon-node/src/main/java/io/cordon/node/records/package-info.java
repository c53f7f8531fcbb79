/** Keeps and exchanges the blocks that prove checkpoint reports and joins; see docs/evidence.md. */
package io.cordon.node.records;
