/**
 * The {@code cordon} command; see docs/cli.md. {@link io.cordon.cli.CordonCommand} lists the
 * subcommands.
 *
 * <ul>
 *   <li>{@code *Command}: one subcommand. {@code *Options}: options that several of them share.
 *   <li>{@code *Report}: the JSON of a command, from which its text is rendered.
 *   <li>{@code RecordChecker}, {@code DrainCheck}, {@code DeterminismCheck} and {@code Exposure}:
 *       the logic of verify, drain, service check and plan.
 * </ul>
 *
 * <p>The logic of set-up is in {@link io.cordon.setup}, and that of backups and restores in {@link
 * io.cordon.backup}.
 */
package io.cordon.cli;
