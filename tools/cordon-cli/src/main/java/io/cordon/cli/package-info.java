/**
 * The {@code cordon} command; see docs/cli.md. {@link io.cordon.cli.CordonCommand} lists the
 * subcommands. A {@code *Command} parses one subcommand's options and prints its result, and {@code
 * *Options} are shared by several.
 *
 * <p>The logic is in {@link io.cordon.operations}, {@link io.cordon.setup}, {@link
 * io.cordon.backup} and {@link io.cordon.index}.
 */
package io.cordon.cli;
