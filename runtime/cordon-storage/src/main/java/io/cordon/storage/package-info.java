/**
 * The durable key-value stores of a host. {@link io.cordon.storage.DataDirectory} opens them; see
 * docs/storage-format.md. A <em>group</em> here is the records of one write and one sync.
 *
 * <ul>
 *   <li>A write, in order: {@code WriteAheadLog}, {@code LogIndex}, {@code WriteQueue}, {@code
 *       LogWriter}
 *   <li>Recovery and free space: {@code LogRecovery}, {@code Compactor}, {@code SpaceReserve},
 *       {@code LogOptions}, {@code DamagedStoreException}
 *   <li>Files: {@code SegmentChain}, {@code SegmentFiles}, {@code Segment}, {@code DiskFile},
 *       {@code ChannelFile}, {@code PageCache}
 *   <li>The files of the page stores: {@code StateDirectories}, {@code DirectoryFiles}
 *   <li>Encoding: {@code GroupHeader}, {@code LogRecord}, {@code ValueSource}, {@code Checksums}
 * </ul>
 */
package io.cordon.storage;
