/**
 * Versions of object states in append-only files; see docs/page-store.md.
 *
 * <ul>
 *   <li>A host's stores: {@code PageDirectory}, {@code GroupCache}
 *   <li>One copy's store: {@code FilePageStore}, {@code RecordTrees}, {@code CompactionPass}
 *   <li>Formats: {@code Manifest}, {@code StoredRoot}, {@code StoredGroup}, {@code RecordAddress},
 *       {@code LocatedRecord}, {@code TrailingChecksum}
 *   <li>Files: {@code SegmentLog}, {@code AppendBuffer}, {@code BlockReader}, {@code
 *       UnreadableRecordException}
 * </ul>
 */
package io.cordon.pages;
