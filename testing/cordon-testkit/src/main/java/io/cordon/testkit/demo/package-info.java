/** The demonstration that {@code bin/cordon demo} runs. */
package io.cordon.testkit.demo;
