/** The JSON Lines formats of traces and fault schedules. See docs/testing.md. */
package io.cordon.testkit.files;
