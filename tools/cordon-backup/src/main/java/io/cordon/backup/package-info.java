/**
 * Backups of certified checkpoints, and imports of existing records. The entry points are:
 *
 * <ul>
 *   <li>{@link io.cordon.backup.BackupWriter} saves a backup, and {@link
 *       io.cordon.backup.BackupDirectory} reads and verifies one.
 *   <li>{@link io.cordon.backup.ClusterRestorer} writes a new cluster from a backup or from
 *       records.
 *   <li>{@link io.cordon.backup.ObjectRestorer} builds the operator change that restores lost
 *       objects.
 *   <li>{@link io.cordon.backup.ExportFile} writes a backup's records as JSON Lines.
 * </ul>
 */
package io.cordon.backup;
