// The fields that the verifier reads, as codec.js decodes them. A submessage whose presence
// matters is tested with isPresent.

export interface Client {
  id: number;
  name: string;
}

export interface Genesis {
  clients: Client[];
  format_version: number;
  parameters: { max_request_lifetime_ms: number; view_window_ms: number };
  membership: Membership;
}

export interface Membership {
  epoch: bigint;
  domains: { name: string; standbys: number[]; exclusion: Exclusion; removed: boolean }[];
  hosts: { name: string; domain: number; public_key: Buffer; removed: boolean }[];
  quorum_ends_epoch: boolean;
}

export interface Exclusion {
  log_time_ms: bigint;
  corroborators: { domain: number; evidence_digest: Buffer }[];
}

export interface MerklePath {
  index: number;
  leaf_count: number;
  siblings: Buffer[];
}

export interface CommitCertificate {
  statement: {
    epoch: bigint;
    log_time_ms: bigint;
    summary: {
      membership_digest: Buffer;
      views_root: Buffer;
      heads_root: Buffer;
      client_names_digest: Buffer;
      requires_endorsements: boolean;
    };
  };
  attestations: { host: number; signature: Buffer }[];
}

export interface EpochChange {
  certificate: CommitCertificate;
  membership: Membership;
}

export interface OrderHead {
  shard: number;
  height: bigint;
  order_hash: Buffer;
}

export interface OrderEntry {
  shard: number;
  height: bigint;
  view: bigint;
  previous_order_hash: Buffer;
  batch_digest: Buffer;
  config_digest: Buffer;
  abandoned_height: bigint;
  batch_kib: number;
  abandons_range: boolean;
  marked_header_digest: Buffer;
}

export interface ResultHeader extends OrderHead {
  view: bigint;
  results_root: Buffer;
}

export interface HeaderSignature {
  host: number;
  replica_id: bigint;
  path: MerklePath;
  signature: Buffer;
}

export interface SignedHeader {
  header: ResultHeader;
  signature: HeaderSignature;
}

export interface View {
  shard: number;
  number: bigint;
  replica_count: number;
  object_ranges: number[];
  end_time_ms: bigint;
  members: { replica_id: bigint; host: number; domain: number; join_height: bigint }[];
}

export interface Receipt {
  result: {
    request_digest: Buffer;
    status: number;
    payload: Buffer;
    height: bigint;
    index: number;
    log_time_ms: bigint;
  };
  path: MerklePath;
  header: ResultHeader;
  signatures: HeaderSignature[];
  endorsements: HeaderSignature[];
}

export interface ReceiptRecord {
  request: {
    request: { client: number; object: number; deadline_ms: bigint; payload: Buffer };
    signature: Buffer;
  };
  receipt: Receipt;
  certificate: CommitCertificate;
  views: { views: View[] };
  views_path: MerklePath;
}

export interface SignedBlockHeader {
  header: { epoch: bigint; round: bigint; domain: number; boot_id: bigint; content_digest: Buffer };
  host: number;
  signature: Buffer;
}

export interface BlockRecord {
  block: SignedBlockHeader;
  content: Buffer;
  report: { replica_id: bigint; height: bigint; order_hash: Buffer; start_height: bigint };
  join: { replica_id: bigint; checkpoint_height: bigint; checkpoint_order_hash: Buffer };
}

export interface Excerpts {
  ContentExcerpt: { payload: Buffer };
  PayloadExcerpt: { joins: object[]; checkpoint_reports: object[] };
}

export interface Evidence {
  twin_blocks: { first: SignedBlockHeader; second: SignedBlockHeader };
  conflicting_headers: { first: SignedHeader; second: SignedHeader };
  order_contradiction: {
    header: SignedHeader;
    certificate: CommitCertificate;
    head: OrderHead;
    head_path: MerklePath;
    entries: OrderEntry[];
  };
  wrong_execution: {
    start: SignedHeader;
    disputed: SignedHeader;
    start_record: BlockRecord;
    disputed_report: BlockRecord;
    expected_header_digest: Buffer;
    entries: OrderEntry[];
    batches: { requests: object[] }[];
    configs: object[];
  };
}

export interface EpochFile {
  epochs: EpochChange[];
  client_names?: { certificate: CommitCertificate; names: { clients: Client[] } };
}

export interface StoredEpochs extends EpochFile {
  format_version: number;
  deltas: (EpochChange & { domain_indexes: number[]; host_indexes: number[] })[];
}

export interface VerifiableRecord {
  format_version: number;
  epochs: EpochChange[];
  exclusion: { domain: number; evidence: Evidence };
  receipt: ReceiptRecord;
}
