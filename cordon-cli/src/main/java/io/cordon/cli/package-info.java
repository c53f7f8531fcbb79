/**
 * The {@code cordon} command; see docs/cli.md. {@link io.cordon.cli.CordonCommand} lists the
 * subcommands.
 *
 * <ul>
 *   <li>{@code *Command}: one subcommand. {@code *Options}: options that several of them share.
 *   <li>{@code *Report}: the JSON of a command, from which its text is rendered.
 *   <li>{@code RecordChecker}, {@code DrainCheck}, {@code DeterminismCheck} and {@code Exposure}:
 *       the logic of verify, drain, service check and plan.
 *   <li>{@link io.cordon.cli.setup}: specs, change files and cluster directories.
 *   <li>{@link io.cordon.cli.backup}: backups and imports.
 * </ul>
 */
package io.cordon.cli;
