// The JSON form of proto/quire/v1. Zero values are absent, 64-bit numbers are strings, and bytes are base64.

type Uint64 = string;

export interface NodeStatus {
  id: Uint64;
  endpoint: string;
  state: string;
  roles?: string[];
  host?: string;
  zone?: string;
  applied_version?: Uint64;
  voter_lag_commits?: Uint64;
  replica_lag_commits?: Uint64;
  slow_reason?: string;
  round_trip_ms?: number;
  sync_latency_ms?: number;
  cpu_utilization?: number;
  disk_free_bytes?: Uint64;
  disk_total_bytes?: Uint64;
  resident_bytes?: Uint64;
  shard_count?: Uint64;
  blob_group_count?: Uint64;
  index_partition_count?: Uint64;
}

export interface ClusterStatus {
  cluster_id: string;
  version?: Uint64;
  leader?: Uint64;
  fault_tolerance?: number;
  healthy?: boolean;
  tolerated_failures?: number;
  nodes?: NodeStatus[];
  problems?: string[];
  notices?: string[];
  shard_count?: Uint64;
  blob_group_count?: Uint64;
  coding?: {
    delay_ms?: Uint64;
    body_bytes?: Uint64;
    coded_bytes?: Uint64;
    stored_bytes?: Uint64;
    coded_group_count?: Uint64;
  };
  repair?: {
    degraded_shard_count?: Uint64;
    degraded_blob_group_count?: Uint64;
    move_count?: Uint64;
  };
}

export interface CommitSample {
  commits_per_second?: number;
  aborts_per_second?: number;
  errors_per_second?: number;
  failed_reads_per_second?: number;
  latency_p50_ms?: number;
  latency_p99_ms?: number;
}

export interface RequestLoad {
  commits_per_second?: number;
  reads_per_second?: number;
  failures_per_second?: number;
  mean_latency_ms?: number;
  mean_turn_wait_ms?: number;
}

export interface PrefixLoad {
  prefix?: string;
  load: RequestLoad;
}

export interface Statistics {
  samples?: CommitSample[];
  sample_interval_ms: number;
  end_time_ms: Uint64;
  contended_names?: { name?: string; conflict_count: number }[];
  contention_window_ms: number;
  tenants?: PrefixLoad[];
  folders?: PrefixLoad[];
  nodes?: { node_id: Uint64; load: RequestLoad }[];
  load_window_ms?: number;
}

export interface Generation {
  number?: Uint64;
  from?: Uint64;
  through?: Uint64;
  lag_ms?: Uint64;
}

export interface IndexPartition {
  id: Uint64;
  range?: { start?: string; end?: string };
  builder?: Uint64;
  standby?: Uint64;
  state: string;
  path?: Generation;
  text?: Generation;
  object_count?: Uint64;
  disk_bytes?: Uint64;
  progress?: { done_count?: Uint64; total_count?: Uint64; remaining_ms?: Uint64 };
}

export interface ObjectInfo {
  key: string;
  size?: Uint64;
  sha256?: string;
  version: Uint64;
  content_type?: string;
  metadata?: Record<string, string>;
  write_time_ms?: Uint64;
}

/** Names the object that the commit `version` wrote, and a `snapshot` that had it. Without `version`, it names that of `snapshot`, or else the latest one. */
export interface ObjectReference {
  key: string;
  version?: Uint64;
  snapshot?: Uint64;
}

export interface ObjectVersion {
  object: ObjectInfo;
  time_ms?: Uint64;
  principal?: string;
  deleted?: boolean;
  moved_from?: string;
}

export interface Listing {
  entries?: ObjectInfo[];
  prefixes?: { prefix: string }[];
  next_start?: string;
}

export interface SearchHit {
  key: string;
  size?: Uint64;
  version: Uint64;
  write_time_ms?: Uint64;
  snippet?: string;
  highlights?: { start?: number; end?: number }[];
}

export interface Quota {
  prefix: string;
  max_bytes?: Uint64;
  max_object_count?: Uint64;
}

export interface Usage {
  prefix?: string;
  bytes?: Uint64;
  object_count?: Uint64;
  history_bytes?: Uint64;
  quota?: Quota;
}

/** The response of each method that the console calls. Only Commit changes anything. */
export interface Responses {
  "ClusterService/GetClusterStatus": ClusterStatus;
  "ClusterService/GetEndpoints": { token_prefix?: string };
  "StatisticsService/GetStatistics": Statistics;
  "SearchService/GetIndexStatus": { version?: Uint64; partitions?: IndexPartition[] };
  "SearchService/Search": { version: Uint64; total?: Uint64; total_bytes?: Uint64; unindexed?: Uint64; unindexed_by_reason?: Record<string, Uint64>; hits?: SearchHit[]; next_page_token?: string };
  "HistoryService/ListChanges": { changes?: ObjectVersion[]; next_start?: string };
  "HistoryService/ListRetentions": { retentions?: { prefix?: string }[] };
  "HistoryService/ListVersions": { versions?: ObjectVersion[]; next_cursors?: object[] };
  "StoreService/Commit": { outcome: { committed?: boolean; reason?: string } };
  "StoreService/Read": { snapshot: Uint64; lists: [Listing]; gets: [{ object?: ObjectInfo }] };
  "StoreService/ReadBody": { snapshot: Uint64; object: ObjectInfo; data?: string };
  "UsageService/GetUsage": { usage: Usage };
  "UsageService/ListQuotas": { quotas?: Quota[]; next_start?: string };
  "UsageService/ListUsage": { usages?: Usage[]; next_start?: string };
}
