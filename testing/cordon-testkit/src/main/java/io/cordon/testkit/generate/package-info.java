/** Seeded generators of traces and fault schedules. */
package io.cordon.testkit.generate;
