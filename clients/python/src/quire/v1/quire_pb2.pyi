from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ErrorDetail(_message.Message):
    __slots__ = ("code", "message", "oldest_version")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    OLDEST_VERSION_FIELD_NUMBER: _ClassVar[int]
    code: str
    message: str
    oldest_version: int
    def __init__(self, code: _Optional[str] = ..., message: _Optional[str] = ..., oldest_version: _Optional[int] = ...) -> None: ...

class KeyRange(_message.Message):
    __slots__ = ("start", "end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...

class ObjectInfo(_message.Message):
    __slots__ = ("key", "size", "sha256", "version", "content_type", "metadata", "write_time_ms", "change_time_ms", "content_type_declared")
    class MetadataEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    KEY_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    SHA256_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    CONTENT_TYPE_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    WRITE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    CHANGE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    CONTENT_TYPE_DECLARED_FIELD_NUMBER: _ClassVar[int]
    key: str
    size: int
    sha256: bytes
    version: int
    content_type: str
    metadata: _containers.ScalarMap[str, str]
    write_time_ms: int
    change_time_ms: int
    content_type_declared: bool
    def __init__(self, key: _Optional[str] = ..., size: _Optional[int] = ..., sha256: _Optional[bytes] = ..., version: _Optional[int] = ..., content_type: _Optional[str] = ..., metadata: _Optional[_Mapping[str, str]] = ..., write_time_ms: _Optional[int] = ..., change_time_ms: _Optional[int] = ..., content_type_declared: _Optional[bool] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("snapshot", "gets", "lists", "turn_hold_ms", "turn_ticket", "min_snapshot", "turn_retry", "timeout_ms", "turn_wait_ms", "turn_id", "ignores_restore", "read_only", "history_snapshot", "read_ticket", "direct_min_version")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    GETS_FIELD_NUMBER: _ClassVar[int]
    LISTS_FIELD_NUMBER: _ClassVar[int]
    TURN_HOLD_MS_FIELD_NUMBER: _ClassVar[int]
    TURN_TICKET_FIELD_NUMBER: _ClassVar[int]
    MIN_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    TURN_RETRY_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    TURN_WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    TURN_ID_FIELD_NUMBER: _ClassVar[int]
    IGNORES_RESTORE_FIELD_NUMBER: _ClassVar[int]
    READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    HISTORY_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    READ_TICKET_FIELD_NUMBER: _ClassVar[int]
    DIRECT_MIN_VERSION_FIELD_NUMBER: _ClassVar[int]
    snapshot: int
    gets: _containers.RepeatedCompositeFieldContainer[Get]
    lists: _containers.RepeatedCompositeFieldContainer[List]
    turn_hold_ms: int
    turn_ticket: int
    min_snapshot: int
    turn_retry: bool
    timeout_ms: int
    turn_wait_ms: int
    turn_id: int
    ignores_restore: bool
    read_only: bool
    history_snapshot: int
    read_ticket: bytes
    direct_min_version: int
    def __init__(self, snapshot: _Optional[int] = ..., gets: _Optional[_Iterable[_Union[Get, _Mapping]]] = ..., lists: _Optional[_Iterable[_Union[List, _Mapping]]] = ..., turn_hold_ms: _Optional[int] = ..., turn_ticket: _Optional[int] = ..., min_snapshot: _Optional[int] = ..., turn_retry: _Optional[bool] = ..., timeout_ms: _Optional[int] = ..., turn_wait_ms: _Optional[int] = ..., turn_id: _Optional[int] = ..., ignores_restore: _Optional[bool] = ..., read_only: _Optional[bool] = ..., history_snapshot: _Optional[int] = ..., read_ticket: _Optional[bytes] = ..., direct_min_version: _Optional[int] = ...) -> None: ...

class Get(_message.Message):
    __slots__ = ("key", "with_body")
    KEY_FIELD_NUMBER: _ClassVar[int]
    WITH_BODY_FIELD_NUMBER: _ClassVar[int]
    key: str
    with_body: bool
    def __init__(self, key: _Optional[str] = ..., with_body: _Optional[bool] = ...) -> None: ...

class List(_message.Message):
    __slots__ = ("prefix", "recursive", "start", "limit", "packed")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    RECURSIVE_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PACKED_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    recursive: bool
    start: bytes
    limit: int
    packed: bool
    def __init__(self, prefix: _Optional[str] = ..., recursive: _Optional[bool] = ..., start: _Optional[bytes] = ..., limit: _Optional[int] = ..., packed: _Optional[bool] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("snapshot", "gets", "lists", "turn_ticket", "turn_pending", "may_be_stale", "turn_refusal", "is_node_slow", "primary_node_id", "read_window_ms", "history_snapshot", "read_ticket")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    GETS_FIELD_NUMBER: _ClassVar[int]
    LISTS_FIELD_NUMBER: _ClassVar[int]
    TURN_TICKET_FIELD_NUMBER: _ClassVar[int]
    TURN_PENDING_FIELD_NUMBER: _ClassVar[int]
    MAY_BE_STALE_FIELD_NUMBER: _ClassVar[int]
    TURN_REFUSAL_FIELD_NUMBER: _ClassVar[int]
    IS_NODE_SLOW_FIELD_NUMBER: _ClassVar[int]
    PRIMARY_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    READ_WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    READ_TICKET_FIELD_NUMBER: _ClassVar[int]
    snapshot: int
    gets: _containers.RepeatedCompositeFieldContainer[GetResult]
    lists: _containers.RepeatedCompositeFieldContainer[ListResult]
    turn_ticket: int
    turn_pending: bool
    may_be_stale: bool
    turn_refusal: str
    is_node_slow: bool
    primary_node_id: int
    read_window_ms: int
    history_snapshot: int
    read_ticket: bytes
    def __init__(self, snapshot: _Optional[int] = ..., gets: _Optional[_Iterable[_Union[GetResult, _Mapping]]] = ..., lists: _Optional[_Iterable[_Union[ListResult, _Mapping]]] = ..., turn_ticket: _Optional[int] = ..., turn_pending: _Optional[bool] = ..., may_be_stale: _Optional[bool] = ..., turn_refusal: _Optional[str] = ..., is_node_slow: _Optional[bool] = ..., primary_node_id: _Optional[int] = ..., read_window_ms: _Optional[int] = ..., history_snapshot: _Optional[int] = ..., read_ticket: _Optional[bytes] = ...) -> None: ...

class GetResult(_message.Message):
    __slots__ = ("object", "body")
    OBJECT_FIELD_NUMBER: _ClassVar[int]
    BODY_FIELD_NUMBER: _ClassVar[int]
    object: ObjectInfo
    body: bytes
    def __init__(self, object: _Optional[_Union[ObjectInfo, _Mapping]] = ..., body: _Optional[bytes] = ...) -> None: ...

class ListResult(_message.Message):
    __slots__ = ("entries", "prefixes", "next_start", "packed_entries", "sealed_tails", "seal_suffix")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    NEXT_START_FIELD_NUMBER: _ClassVar[int]
    PACKED_ENTRIES_FIELD_NUMBER: _ClassVar[int]
    SEALED_TAILS_FIELD_NUMBER: _ClassVar[int]
    SEAL_SUFFIX_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[ObjectInfo]
    prefixes: _containers.RepeatedCompositeFieldContainer[ChildPrefix]
    next_start: bytes
    packed_entries: bytes
    sealed_tails: bytes
    seal_suffix: bytes
    def __init__(self, entries: _Optional[_Iterable[_Union[ObjectInfo, _Mapping]]] = ..., prefixes: _Optional[_Iterable[_Union[ChildPrefix, _Mapping]]] = ..., next_start: _Optional[bytes] = ..., packed_entries: _Optional[bytes] = ..., sealed_tails: _Optional[bytes] = ..., seal_suffix: _Optional[bytes] = ...) -> None: ...

class ChildPrefix(_message.Message):
    __slots__ = ("prefix", "witness")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    WITNESS_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    witness: str
    def __init__(self, prefix: _Optional[str] = ..., witness: _Optional[str] = ...) -> None: ...

class ReadBodyRequest(_message.Message):
    __slots__ = ("snapshot", "key", "offset", "length", "upload_handle", "ignores_restore", "history_snapshot", "read_ticket")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    LENGTH_FIELD_NUMBER: _ClassVar[int]
    UPLOAD_HANDLE_FIELD_NUMBER: _ClassVar[int]
    IGNORES_RESTORE_FIELD_NUMBER: _ClassVar[int]
    HISTORY_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    READ_TICKET_FIELD_NUMBER: _ClassVar[int]
    snapshot: int
    key: str
    offset: int
    length: int
    upload_handle: bytes
    ignores_restore: bool
    history_snapshot: int
    read_ticket: bytes
    def __init__(self, snapshot: _Optional[int] = ..., key: _Optional[str] = ..., offset: _Optional[int] = ..., length: _Optional[int] = ..., upload_handle: _Optional[bytes] = ..., ignores_restore: _Optional[bool] = ..., history_snapshot: _Optional[int] = ..., read_ticket: _Optional[bytes] = ...) -> None: ...

class ReadBodyResponse(_message.Message):
    __slots__ = ("snapshot", "object", "data", "crc32c", "read_ticket")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    OBJECT_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    CRC32C_FIELD_NUMBER: _ClassVar[int]
    READ_TICKET_FIELD_NUMBER: _ClassVar[int]
    snapshot: int
    object: ObjectInfo
    data: bytes
    crc32c: int
    read_ticket: bytes
    def __init__(self, snapshot: _Optional[int] = ..., object: _Optional[_Union[ObjectInfo, _Mapping]] = ..., data: _Optional[bytes] = ..., crc32c: _Optional[int] = ..., read_ticket: _Optional[bytes] = ...) -> None: ...

class UploadPartRequest(_message.Message):
    __slots__ = ("data", "previous_part", "sha256_state")
    DATA_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_PART_FIELD_NUMBER: _ClassVar[int]
    SHA256_STATE_FIELD_NUMBER: _ClassVar[int]
    data: bytes
    previous_part: bytes
    sha256_state: bytes
    def __init__(self, data: _Optional[bytes] = ..., previous_part: _Optional[bytes] = ..., sha256_state: _Optional[bytes] = ...) -> None: ...

class UploadPartResponse(_message.Message):
    __slots__ = ("part", "lease_ms")
    PART_FIELD_NUMBER: _ClassVar[int]
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    part: bytes
    lease_ms: int
    def __init__(self, part: _Optional[bytes] = ..., lease_ms: _Optional[int] = ...) -> None: ...

class FinishUploadRequest(_message.Message):
    __slots__ = ("parts", "expected_size", "expected_sha256")
    PARTS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_SIZE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_SHA256_FIELD_NUMBER: _ClassVar[int]
    parts: _containers.RepeatedScalarFieldContainer[bytes]
    expected_size: int
    expected_sha256: bytes
    def __init__(self, parts: _Optional[_Iterable[bytes]] = ..., expected_size: _Optional[int] = ..., expected_sha256: _Optional[bytes] = ...) -> None: ...

class FinishUploadResponse(_message.Message):
    __slots__ = ("handle", "size", "sha256")
    HANDLE_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    SHA256_FIELD_NUMBER: _ClassVar[int]
    handle: bytes
    size: int
    sha256: bytes
    def __init__(self, handle: _Optional[bytes] = ..., size: _Optional[int] = ..., sha256: _Optional[bytes] = ...) -> None: ...

class RenewUploadRequest(_message.Message):
    __slots__ = ("handle_or_part",)
    HANDLE_OR_PART_FIELD_NUMBER: _ClassVar[int]
    handle_or_part: bytes
    def __init__(self, handle_or_part: _Optional[bytes] = ...) -> None: ...

class RenewUploadResponse(_message.Message):
    __slots__ = ("lease_ms",)
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    lease_ms: int
    def __init__(self, lease_ms: _Optional[int] = ...) -> None: ...

class CommitRequest(_message.Message):
    __slots__ = ("id", "snapshot", "reads", "writes", "turn_ticket", "write_group", "depends_on_writes", "guard_version", "guard_group", "turn_hold_ms", "describes_lease", "held_lease", "ignores_restore", "depends_on_versioning")
    ID_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    READS_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    TURN_TICKET_FIELD_NUMBER: _ClassVar[int]
    WRITE_GROUP_FIELD_NUMBER: _ClassVar[int]
    DEPENDS_ON_WRITES_FIELD_NUMBER: _ClassVar[int]
    GUARD_VERSION_FIELD_NUMBER: _ClassVar[int]
    GUARD_GROUP_FIELD_NUMBER: _ClassVar[int]
    TURN_HOLD_MS_FIELD_NUMBER: _ClassVar[int]
    DESCRIBES_LEASE_FIELD_NUMBER: _ClassVar[int]
    HELD_LEASE_FIELD_NUMBER: _ClassVar[int]
    IGNORES_RESTORE_FIELD_NUMBER: _ClassVar[int]
    DEPENDS_ON_VERSIONING_FIELD_NUMBER: _ClassVar[int]
    id: str
    snapshot: int
    reads: _containers.RepeatedCompositeFieldContainer[ReadDependency]
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    turn_ticket: int
    write_group: WriteGroup
    depends_on_writes: bool
    guard_version: int
    guard_group: int
    turn_hold_ms: int
    describes_lease: bool
    held_lease: bytes
    ignores_restore: bool
    depends_on_versioning: bool
    def __init__(self, id: _Optional[str] = ..., snapshot: _Optional[int] = ..., reads: _Optional[_Iterable[_Union[ReadDependency, _Mapping]]] = ..., writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ..., turn_ticket: _Optional[int] = ..., write_group: _Optional[_Union[WriteGroup, _Mapping]] = ..., depends_on_writes: _Optional[bool] = ..., guard_version: _Optional[int] = ..., guard_group: _Optional[int] = ..., turn_hold_ms: _Optional[int] = ..., describes_lease: _Optional[bool] = ..., held_lease: _Optional[bytes] = ..., ignores_restore: _Optional[bool] = ..., depends_on_versioning: _Optional[bool] = ...) -> None: ...

class WriteGroup(_message.Message):
    __slots__ = ("id", "index", "size")
    ID_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    id: int
    index: int
    size: int
    def __init__(self, id: _Optional[int] = ..., index: _Optional[int] = ..., size: _Optional[int] = ...) -> None: ...

class ReadDependency(_message.Message):
    __slots__ = ("key", "prefix", "range", "listing", "witness")
    KEY_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    LISTING_FIELD_NUMBER: _ClassVar[int]
    WITNESS_FIELD_NUMBER: _ClassVar[int]
    key: str
    prefix: str
    range: KeyRange
    listing: str
    witness: str
    def __init__(self, key: _Optional[str] = ..., prefix: _Optional[str] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., listing: _Optional[str] = ..., witness: _Optional[str] = ...) -> None: ...

class Write(_message.Message):
    __slots__ = ("put", "delete", "move", "copy")
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    MOVE_FIELD_NUMBER: _ClassVar[int]
    COPY_FIELD_NUMBER: _ClassVar[int]
    put: Put
    delete: Delete
    move: Transfer
    copy: Transfer
    def __init__(self, put: _Optional[_Union[Put, _Mapping]] = ..., delete: _Optional[_Union[Delete, _Mapping]] = ..., move: _Optional[_Union[Transfer, _Mapping]] = ..., copy: _Optional[_Union[Transfer, _Mapping]] = ...) -> None: ...

class Put(_message.Message):
    __slots__ = ("key", "body", "upload_handle", "content_type", "metadata", "expected_sha256", "write_time_ms", "omitted_body_size", "change_time_ms", "content_type_detected")
    class MetadataEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    KEY_FIELD_NUMBER: _ClassVar[int]
    BODY_FIELD_NUMBER: _ClassVar[int]
    UPLOAD_HANDLE_FIELD_NUMBER: _ClassVar[int]
    CONTENT_TYPE_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_SHA256_FIELD_NUMBER: _ClassVar[int]
    WRITE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    OMITTED_BODY_SIZE_FIELD_NUMBER: _ClassVar[int]
    CHANGE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    CONTENT_TYPE_DETECTED_FIELD_NUMBER: _ClassVar[int]
    key: str
    body: bytes
    upload_handle: bytes
    content_type: str
    metadata: _containers.ScalarMap[str, str]
    expected_sha256: bytes
    write_time_ms: int
    omitted_body_size: int
    change_time_ms: int
    content_type_detected: bool
    def __init__(self, key: _Optional[str] = ..., body: _Optional[bytes] = ..., upload_handle: _Optional[bytes] = ..., content_type: _Optional[str] = ..., metadata: _Optional[_Mapping[str, str]] = ..., expected_sha256: _Optional[bytes] = ..., write_time_ms: _Optional[int] = ..., omitted_body_size: _Optional[int] = ..., change_time_ms: _Optional[int] = ..., content_type_detected: _Optional[bool] = ...) -> None: ...

class Delete(_message.Message):
    __slots__ = ("key", "recursive", "allow_partial_name", "allow_whole_store", "version")
    KEY_FIELD_NUMBER: _ClassVar[int]
    RECURSIVE_FIELD_NUMBER: _ClassVar[int]
    ALLOW_PARTIAL_NAME_FIELD_NUMBER: _ClassVar[int]
    ALLOW_WHOLE_STORE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: str
    recursive: bool
    allow_partial_name: bool
    allow_whole_store: bool
    version: int
    def __init__(self, key: _Optional[str] = ..., recursive: _Optional[bool] = ..., allow_partial_name: _Optional[bool] = ..., allow_whole_store: _Optional[bool] = ..., version: _Optional[int] = ...) -> None: ...

class Transfer(_message.Message):
    __slots__ = ("to", "overwrite", "recursive", "attributes", "allow_partial_name", "allow_whole_store", "sealed_source", "change_time_ms", "past", "source_version")
    FROM_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    OVERWRITE_FIELD_NUMBER: _ClassVar[int]
    RECURSIVE_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    ALLOW_PARTIAL_NAME_FIELD_NUMBER: _ClassVar[int]
    ALLOW_WHOLE_STORE_FIELD_NUMBER: _ClassVar[int]
    SEALED_SOURCE_FIELD_NUMBER: _ClassVar[int]
    CHANGE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    PAST_FIELD_NUMBER: _ClassVar[int]
    SOURCE_VERSION_FIELD_NUMBER: _ClassVar[int]
    to: str
    overwrite: bool
    recursive: bool
    attributes: Attributes
    allow_partial_name: bool
    allow_whole_store: bool
    sealed_source: bytes
    change_time_ms: int
    past: PastSource
    source_version: int
    def __init__(self, to: _Optional[str] = ..., overwrite: _Optional[bool] = ..., recursive: _Optional[bool] = ..., attributes: _Optional[_Union[Attributes, _Mapping]] = ..., allow_partial_name: _Optional[bool] = ..., allow_whole_store: _Optional[bool] = ..., sealed_source: _Optional[bytes] = ..., change_time_ms: _Optional[int] = ..., past: _Optional[_Union[PastSource, _Mapping]] = ..., source_version: _Optional[int] = ..., **kwargs) -> None: ...

class PastSource(_message.Message):
    __slots__ = ("version", "batched", "start")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    BATCHED_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    version: int
    batched: bool
    start: bytes
    def __init__(self, version: _Optional[int] = ..., batched: _Optional[bool] = ..., start: _Optional[bytes] = ...) -> None: ...

class RevertResult(_message.Message):
    __slots__ = ("object_count", "written_count", "deleted_count", "next_start")
    OBJECT_COUNT_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_COUNT_FIELD_NUMBER: _ClassVar[int]
    DELETED_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEXT_START_FIELD_NUMBER: _ClassVar[int]
    object_count: int
    written_count: int
    deleted_count: int
    next_start: bytes
    def __init__(self, object_count: _Optional[int] = ..., written_count: _Optional[int] = ..., deleted_count: _Optional[int] = ..., next_start: _Optional[bytes] = ...) -> None: ...

class Attributes(_message.Message):
    __slots__ = ("content_type", "metadata")
    class MetadataEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    CONTENT_TYPE_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    content_type: str
    metadata: _containers.ScalarMap[str, str]
    def __init__(self, content_type: _Optional[str] = ..., metadata: _Optional[_Mapping[str, str]] = ...) -> None: ...

class Outcome(_message.Message):
    __slots__ = ("id", "committed", "version", "reason")
    ID_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    id: str
    committed: bool
    version: int
    reason: str
    def __init__(self, id: _Optional[str] = ..., committed: _Optional[bool] = ..., version: _Optional[int] = ..., reason: _Optional[str] = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ("outcome", "id_reused", "snapshot", "conflict_key", "conflict_range", "next_snapshot", "contention", "is_node_slow", "has_newer_write", "turn_ticket", "guard_version", "guard_group", "turn_pending", "lease", "primary_node_id", "revert")
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    ID_REUSED_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    CONFLICT_KEY_FIELD_NUMBER: _ClassVar[int]
    CONFLICT_RANGE_FIELD_NUMBER: _ClassVar[int]
    NEXT_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    CONTENTION_FIELD_NUMBER: _ClassVar[int]
    IS_NODE_SLOW_FIELD_NUMBER: _ClassVar[int]
    HAS_NEWER_WRITE_FIELD_NUMBER: _ClassVar[int]
    TURN_TICKET_FIELD_NUMBER: _ClassVar[int]
    GUARD_VERSION_FIELD_NUMBER: _ClassVar[int]
    GUARD_GROUP_FIELD_NUMBER: _ClassVar[int]
    TURN_PENDING_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    PRIMARY_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    REVERT_FIELD_NUMBER: _ClassVar[int]
    outcome: Outcome
    id_reused: bool
    snapshot: int
    conflict_key: str
    conflict_range: KeyRange
    next_snapshot: int
    contention: Contention
    is_node_slow: bool
    has_newer_write: bool
    turn_ticket: int
    guard_version: int
    guard_group: int
    turn_pending: bool
    lease: bytes
    primary_node_id: int
    revert: RevertResult
    def __init__(self, outcome: _Optional[_Union[Outcome, _Mapping]] = ..., id_reused: _Optional[bool] = ..., snapshot: _Optional[int] = ..., conflict_key: _Optional[str] = ..., conflict_range: _Optional[_Union[KeyRange, _Mapping]] = ..., next_snapshot: _Optional[int] = ..., contention: _Optional[_Union[Contention, _Mapping]] = ..., is_node_slow: _Optional[bool] = ..., has_newer_write: _Optional[bool] = ..., turn_ticket: _Optional[int] = ..., guard_version: _Optional[int] = ..., guard_group: _Optional[int] = ..., turn_pending: _Optional[bool] = ..., lease: _Optional[bytes] = ..., primary_node_id: _Optional[int] = ..., revert: _Optional[_Union[RevertResult, _Mapping]] = ...) -> None: ...

class Contention(_message.Message):
    __slots__ = ("name", "has_queue")
    NAME_FIELD_NUMBER: _ClassVar[int]
    HAS_QUEUE_FIELD_NUMBER: _ClassVar[int]
    name: str
    has_queue: bool
    def __init__(self, name: _Optional[str] = ..., has_queue: _Optional[bool] = ...) -> None: ...

class TakeTurnRequest(_message.Message):
    __slots__ = ("name", "hold_ms", "prefixes", "lease", "turn_id", "renewed_ticket")
    NAME_FIELD_NUMBER: _ClassVar[int]
    HOLD_MS_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    TURN_ID_FIELD_NUMBER: _ClassVar[int]
    RENEWED_TICKET_FIELD_NUMBER: _ClassVar[int]
    name: str
    hold_ms: int
    prefixes: _containers.RepeatedScalarFieldContainer[str]
    lease: bytes
    turn_id: int
    renewed_ticket: int
    def __init__(self, name: _Optional[str] = ..., hold_ms: _Optional[int] = ..., prefixes: _Optional[_Iterable[str]] = ..., lease: _Optional[bytes] = ..., turn_id: _Optional[int] = ..., renewed_ticket: _Optional[int] = ...) -> None: ...

class TakeTurnResponse(_message.Message):
    __slots__ = ("ticket", "snapshot", "is_pending")
    TICKET_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    IS_PENDING_FIELD_NUMBER: _ClassVar[int]
    ticket: int
    snapshot: int
    is_pending: bool
    def __init__(self, ticket: _Optional[int] = ..., snapshot: _Optional[int] = ..., is_pending: _Optional[bool] = ...) -> None: ...

class ConfirmSnapshotRequest(_message.Message):
    __slots__ = ("snapshot", "keys", "ignores_restore")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    IGNORES_RESTORE_FIELD_NUMBER: _ClassVar[int]
    snapshot: int
    keys: _containers.RepeatedScalarFieldContainer[str]
    ignores_restore: bool
    def __init__(self, snapshot: _Optional[int] = ..., keys: _Optional[_Iterable[str]] = ..., ignores_restore: _Optional[bool] = ...) -> None: ...

class ConfirmSnapshotResponse(_message.Message):
    __slots__ = ("snapshot",)
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    snapshot: int
    def __init__(self, snapshot: _Optional[int] = ...) -> None: ...

class EndTurnRequest(_message.Message):
    __slots__ = ("ticket", "is_abandoned", "name", "turn_id")
    TICKET_FIELD_NUMBER: _ClassVar[int]
    IS_ABANDONED_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TURN_ID_FIELD_NUMBER: _ClassVar[int]
    ticket: int
    is_abandoned: bool
    name: str
    turn_id: int
    def __init__(self, ticket: _Optional[int] = ..., is_abandoned: _Optional[bool] = ..., name: _Optional[str] = ..., turn_id: _Optional[int] = ...) -> None: ...

class EndTurnResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetOutcomeRequest(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class GetOutcomeResponse(_message.Message):
    __slots__ = ("outcome",)
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    outcome: Outcome
    def __init__(self, outcome: _Optional[_Union[Outcome, _Mapping]] = ...) -> None: ...

class ResolveOutcomeRequest(_message.Message):
    __slots__ = ("id", "snapshot")
    ID_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    id: str
    snapshot: int
    def __init__(self, id: _Optional[str] = ..., snapshot: _Optional[int] = ...) -> None: ...

class ResolveOutcomeResponse(_message.Message):
    __slots__ = ("outcome",)
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    outcome: Outcome
    def __init__(self, outcome: _Optional[_Union[Outcome, _Mapping]] = ...) -> None: ...

class PinSnapshotRequest(_message.Message):
    __slots__ = ("pin_id", "snapshot", "prefix", "history_snapshot")
    PIN_ID_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    HISTORY_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    pin_id: str
    snapshot: int
    prefix: str
    history_snapshot: int
    def __init__(self, pin_id: _Optional[str] = ..., snapshot: _Optional[int] = ..., prefix: _Optional[str] = ..., history_snapshot: _Optional[int] = ...) -> None: ...

class PinSnapshotResponse(_message.Message):
    __slots__ = ("lease_ms",)
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    lease_ms: int
    def __init__(self, lease_ms: _Optional[int] = ...) -> None: ...

class UnpinSnapshotRequest(_message.Message):
    __slots__ = ("pin_id",)
    PIN_ID_FIELD_NUMBER: _ClassVar[int]
    pin_id: str
    def __init__(self, pin_id: _Optional[str] = ...) -> None: ...

class UnpinSnapshotResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class InitClusterRequest(_message.Message):
    __slots__ = ("endpoints", "fault_tolerance", "settings", "count_from_one")
    ENDPOINTS_FIELD_NUMBER: _ClassVar[int]
    FAULT_TOLERANCE_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FROM_ONE_FIELD_NUMBER: _ClassVar[int]
    endpoints: _containers.RepeatedScalarFieldContainer[str]
    fault_tolerance: int
    settings: ClusterSettings
    count_from_one: bool
    def __init__(self, endpoints: _Optional[_Iterable[str]] = ..., fault_tolerance: _Optional[int] = ..., settings: _Optional[_Union[ClusterSettings, _Mapping]] = ..., count_from_one: _Optional[bool] = ...) -> None: ...

class ClusterSettings(_message.Message):
    __slots__ = ("conflict_window_ms", "read_window_ms", "outcome_retention_ms", "journal_retention_ms", "upload_lease_ms", "repair_delay_ms", "max_shard_bytes", "max_index_partition_objects")
    CONFLICT_WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    READ_WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_RETENTION_MS_FIELD_NUMBER: _ClassVar[int]
    JOURNAL_RETENTION_MS_FIELD_NUMBER: _ClassVar[int]
    UPLOAD_LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    REPAIR_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_SHARD_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_INDEX_PARTITION_OBJECTS_FIELD_NUMBER: _ClassVar[int]
    conflict_window_ms: int
    read_window_ms: int
    outcome_retention_ms: int
    journal_retention_ms: int
    upload_lease_ms: int
    repair_delay_ms: int
    max_shard_bytes: int
    max_index_partition_objects: int
    def __init__(self, conflict_window_ms: _Optional[int] = ..., read_window_ms: _Optional[int] = ..., outcome_retention_ms: _Optional[int] = ..., journal_retention_ms: _Optional[int] = ..., upload_lease_ms: _Optional[int] = ..., repair_delay_ms: _Optional[int] = ..., max_shard_bytes: _Optional[int] = ..., max_index_partition_objects: _Optional[int] = ...) -> None: ...

class InitClusterResponse(_message.Message):
    __slots__ = ("cluster_id", "fault_tolerance")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    FAULT_TOLERANCE_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    fault_tolerance: int
    def __init__(self, cluster_id: _Optional[str] = ..., fault_tolerance: _Optional[int] = ...) -> None: ...

class GetEndpointsRequest(_message.Message):
    __slots__ = ("lineage",)
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    lineage: str
    def __init__(self, lineage: _Optional[str] = ...) -> None: ...

class GetEndpointsResponse(_message.Message):
    __slots__ = ("cluster_id", "endpoints", "read_window_ms", "lineage", "token_prefix")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    ENDPOINTS_FIELD_NUMBER: _ClassVar[int]
    READ_WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_PREFIX_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    endpoints: _containers.RepeatedCompositeFieldContainer[Endpoint]
    read_window_ms: int
    lineage: str
    token_prefix: str
    def __init__(self, cluster_id: _Optional[str] = ..., endpoints: _Optional[_Iterable[_Union[Endpoint, _Mapping]]] = ..., read_window_ms: _Optional[int] = ..., lineage: _Optional[str] = ..., token_prefix: _Optional[str] = ...) -> None: ...

class Endpoint(_message.Message):
    __slots__ = ("node_id", "address", "is_commit_gateway", "is_down", "is_slow")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    IS_COMMIT_GATEWAY_FIELD_NUMBER: _ClassVar[int]
    IS_DOWN_FIELD_NUMBER: _ClassVar[int]
    IS_SLOW_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    address: str
    is_commit_gateway: bool
    is_down: bool
    is_slow: bool
    def __init__(self, node_id: _Optional[int] = ..., address: _Optional[str] = ..., is_commit_gateway: _Optional[bool] = ..., is_down: _Optional[bool] = ..., is_slow: _Optional[bool] = ...) -> None: ...

class GetClusterStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetClusterStatusResponse(_message.Message):
    __slots__ = ("cluster_id", "version", "leader", "fault_tolerance", "healthy", "tolerated_failures", "nodes", "problems", "shard_count", "stripe_count", "largest_stripe_bytes", "blob_group_count", "index_partition_count", "target_fault_tolerance", "notices", "repair", "settings", "map_epoch", "log_time_ms", "version_gaps", "cluster_version", "coding")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    FAULT_TOLERANCE_FIELD_NUMBER: _ClassVar[int]
    HEALTHY_FIELD_NUMBER: _ClassVar[int]
    TOLERATED_FAILURES_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    STRIPE_COUNT_FIELD_NUMBER: _ClassVar[int]
    LARGEST_STRIPE_BYTES_FIELD_NUMBER: _ClassVar[int]
    BLOB_GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    INDEX_PARTITION_COUNT_FIELD_NUMBER: _ClassVar[int]
    TARGET_FAULT_TOLERANCE_FIELD_NUMBER: _ClassVar[int]
    NOTICES_FIELD_NUMBER: _ClassVar[int]
    REPAIR_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    MAP_EPOCH_FIELD_NUMBER: _ClassVar[int]
    LOG_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    VERSION_GAPS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    CODING_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    version: int
    leader: int
    fault_tolerance: int
    healthy: bool
    tolerated_failures: int
    nodes: _containers.RepeatedCompositeFieldContainer[NodeStatus]
    problems: _containers.RepeatedScalarFieldContainer[str]
    shard_count: int
    stripe_count: int
    largest_stripe_bytes: int
    blob_group_count: int
    index_partition_count: int
    target_fault_tolerance: int
    notices: _containers.RepeatedScalarFieldContainer[str]
    repair: RepairStatus
    settings: ClusterSettings
    map_epoch: int
    log_time_ms: int
    version_gaps: _containers.RepeatedCompositeFieldContainer[VersionGap]
    cluster_version: int
    coding: CodingStatus
    def __init__(self, cluster_id: _Optional[str] = ..., version: _Optional[int] = ..., leader: _Optional[int] = ..., fault_tolerance: _Optional[int] = ..., healthy: _Optional[bool] = ..., tolerated_failures: _Optional[int] = ..., nodes: _Optional[_Iterable[_Union[NodeStatus, _Mapping]]] = ..., problems: _Optional[_Iterable[str]] = ..., shard_count: _Optional[int] = ..., stripe_count: _Optional[int] = ..., largest_stripe_bytes: _Optional[int] = ..., blob_group_count: _Optional[int] = ..., index_partition_count: _Optional[int] = ..., target_fault_tolerance: _Optional[int] = ..., notices: _Optional[_Iterable[str]] = ..., repair: _Optional[_Union[RepairStatus, _Mapping]] = ..., settings: _Optional[_Union[ClusterSettings, _Mapping]] = ..., map_epoch: _Optional[int] = ..., log_time_ms: _Optional[int] = ..., version_gaps: _Optional[_Iterable[_Union[VersionGap, _Mapping]]] = ..., cluster_version: _Optional[int] = ..., coding: _Optional[_Union[CodingStatus, _Mapping]] = ...) -> None: ...

class VersionGap(_message.Message):
    __slots__ = ("last_shared", "last_assigned", "end", "time_ms")
    LAST_SHARED_FIELD_NUMBER: _ClassVar[int]
    LAST_ASSIGNED_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    last_shared: int
    last_assigned: int
    end: int
    time_ms: int
    def __init__(self, last_shared: _Optional[int] = ..., last_assigned: _Optional[int] = ..., end: _Optional[int] = ..., time_ms: _Optional[int] = ...) -> None: ...

class ListRepeatedTimesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListRepeatedTimesResponse(_message.Message):
    __slots__ = ("version", "times", "version_gaps", "skipped_times")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TIMES_FIELD_NUMBER: _ClassVar[int]
    VERSION_GAPS_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_TIMES_FIELD_NUMBER: _ClassVar[int]
    version: int
    times: _containers.RepeatedCompositeFieldContainer[RepeatedTime]
    version_gaps: _containers.RepeatedCompositeFieldContainer[VersionGap]
    skipped_times: _containers.RepeatedCompositeFieldContainer[SkippedTime]
    def __init__(self, version: _Optional[int] = ..., times: _Optional[_Iterable[_Union[RepeatedTime, _Mapping]]] = ..., version_gaps: _Optional[_Iterable[_Union[VersionGap, _Mapping]]] = ..., skipped_times: _Optional[_Iterable[_Union[SkippedTime, _Mapping]]] = ...) -> None: ...

class SkippedTime(_message.Message):
    __slots__ = ("after_ms", "before_ms")
    AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    BEFORE_MS_FIELD_NUMBER: _ClassVar[int]
    after_ms: int
    before_ms: int
    def __init__(self, after_ms: _Optional[int] = ..., before_ms: _Optional[int] = ...) -> None: ...

class RepeatedTime(_message.Message):
    __slots__ = ("first_ms", "last_ms", "last_version")
    FIRST_MS_FIELD_NUMBER: _ClassVar[int]
    LAST_MS_FIELD_NUMBER: _ClassVar[int]
    LAST_VERSION_FIELD_NUMBER: _ClassVar[int]
    first_ms: int
    last_ms: int
    last_version: int
    def __init__(self, first_ms: _Optional[int] = ..., last_ms: _Optional[int] = ..., last_version: _Optional[int] = ...) -> None: ...

class CodingStatus(_message.Message):
    __slots__ = ("delay_ms", "body_bytes", "coded_bytes", "stored_bytes", "coded_group_count", "decoding_group_count")
    DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    BODY_BYTES_FIELD_NUMBER: _ClassVar[int]
    CODED_BYTES_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    CODED_GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    DECODING_GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    delay_ms: int
    body_bytes: int
    coded_bytes: int
    stored_bytes: int
    coded_group_count: int
    decoding_group_count: int
    def __init__(self, delay_ms: _Optional[int] = ..., body_bytes: _Optional[int] = ..., coded_bytes: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., coded_group_count: _Optional[int] = ..., decoding_group_count: _Optional[int] = ...) -> None: ...

class RepairStatus(_message.Message):
    __slots__ = ("degraded_shard_count", "degraded_blob_group_count", "unavailable_shard_count", "unavailable_blob_group_count", "move_count", "surplus_range_count", "remaining_body_bytes")
    DEGRADED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    DEGRADED_BLOB_GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_BLOB_GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    MOVE_COUNT_FIELD_NUMBER: _ClassVar[int]
    SURPLUS_RANGE_COUNT_FIELD_NUMBER: _ClassVar[int]
    REMAINING_BODY_BYTES_FIELD_NUMBER: _ClassVar[int]
    degraded_shard_count: int
    degraded_blob_group_count: int
    unavailable_shard_count: int
    unavailable_blob_group_count: int
    move_count: int
    surplus_range_count: int
    remaining_body_bytes: int
    def __init__(self, degraded_shard_count: _Optional[int] = ..., degraded_blob_group_count: _Optional[int] = ..., unavailable_shard_count: _Optional[int] = ..., unavailable_blob_group_count: _Optional[int] = ..., move_count: _Optional[int] = ..., surplus_range_count: _Optional[int] = ..., remaining_body_bytes: _Optional[int] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("id", "endpoint", "state", "roles", "host", "zone", "applied_version", "cpu_seconds", "disk_write_bytes", "log_bytes", "resident_bytes", "shard_count", "blob_group_count", "index_partition_count", "voter_lag_commits", "replica_lag_commits", "slow_reason", "round_trip_ms", "sync_latency_ms", "paused_fraction", "cpu_utilization", "disk_free_bytes", "disk_total_bytes", "release")
    ID_FIELD_NUMBER: _ClassVar[int]
    ENDPOINT_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    ROLES_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    APPLIED_VERSION_FIELD_NUMBER: _ClassVar[int]
    CPU_SECONDS_FIELD_NUMBER: _ClassVar[int]
    DISK_WRITE_BYTES_FIELD_NUMBER: _ClassVar[int]
    LOG_BYTES_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_BYTES_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    BLOB_GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    INDEX_PARTITION_COUNT_FIELD_NUMBER: _ClassVar[int]
    VOTER_LAG_COMMITS_FIELD_NUMBER: _ClassVar[int]
    REPLICA_LAG_COMMITS_FIELD_NUMBER: _ClassVar[int]
    SLOW_REASON_FIELD_NUMBER: _ClassVar[int]
    ROUND_TRIP_MS_FIELD_NUMBER: _ClassVar[int]
    SYNC_LATENCY_MS_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FRACTION_FIELD_NUMBER: _ClassVar[int]
    CPU_UTILIZATION_FIELD_NUMBER: _ClassVar[int]
    DISK_FREE_BYTES_FIELD_NUMBER: _ClassVar[int]
    DISK_TOTAL_BYTES_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    id: int
    endpoint: str
    state: str
    roles: _containers.RepeatedScalarFieldContainer[str]
    host: str
    zone: str
    applied_version: int
    cpu_seconds: float
    disk_write_bytes: int
    log_bytes: int
    resident_bytes: int
    shard_count: int
    blob_group_count: int
    index_partition_count: int
    voter_lag_commits: int
    replica_lag_commits: int
    slow_reason: str
    round_trip_ms: float
    sync_latency_ms: float
    paused_fraction: float
    cpu_utilization: float
    disk_free_bytes: int
    disk_total_bytes: int
    release: str
    def __init__(self, id: _Optional[int] = ..., endpoint: _Optional[str] = ..., state: _Optional[str] = ..., roles: _Optional[_Iterable[str]] = ..., host: _Optional[str] = ..., zone: _Optional[str] = ..., applied_version: _Optional[int] = ..., cpu_seconds: _Optional[float] = ..., disk_write_bytes: _Optional[int] = ..., log_bytes: _Optional[int] = ..., resident_bytes: _Optional[int] = ..., shard_count: _Optional[int] = ..., blob_group_count: _Optional[int] = ..., index_partition_count: _Optional[int] = ..., voter_lag_commits: _Optional[int] = ..., replica_lag_commits: _Optional[int] = ..., slow_reason: _Optional[str] = ..., round_trip_ms: _Optional[float] = ..., sync_latency_ms: _Optional[float] = ..., paused_fraction: _Optional[float] = ..., cpu_utilization: _Optional[float] = ..., disk_free_bytes: _Optional[int] = ..., disk_total_bytes: _Optional[int] = ..., release: _Optional[str] = ...) -> None: ...

class ConfigureClusterRequest(_message.Message):
    __slots__ = ("fault_tolerance", "use_default_fault_tolerance", "settings", "map_epoch", "coding_delay_ms")
    FAULT_TOLERANCE_FIELD_NUMBER: _ClassVar[int]
    USE_DEFAULT_FAULT_TOLERANCE_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    MAP_EPOCH_FIELD_NUMBER: _ClassVar[int]
    CODING_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    fault_tolerance: int
    use_default_fault_tolerance: bool
    settings: ClusterSettings
    map_epoch: int
    coding_delay_ms: int
    def __init__(self, fault_tolerance: _Optional[int] = ..., use_default_fault_tolerance: _Optional[bool] = ..., settings: _Optional[_Union[ClusterSettings, _Mapping]] = ..., map_epoch: _Optional[int] = ..., coding_delay_ms: _Optional[int] = ...) -> None: ...

class ConfigureClusterResponse(_message.Message):
    __slots__ = ("target_fault_tolerance", "settings", "map_epoch", "coding_delay_ms")
    TARGET_FAULT_TOLERANCE_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    MAP_EPOCH_FIELD_NUMBER: _ClassVar[int]
    CODING_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    target_fault_tolerance: int
    settings: ClusterSettings
    map_epoch: int
    coding_delay_ms: int
    def __init__(self, target_fault_tolerance: _Optional[int] = ..., settings: _Optional[_Union[ClusterSettings, _Mapping]] = ..., map_epoch: _Optional[int] = ..., coding_delay_ms: _Optional[int] = ...) -> None: ...

class FinalizeUpgradeRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class FinalizeUpgradeResponse(_message.Message):
    __slots__ = ("cluster_version", "pending_nodes")
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    PENDING_NODES_FIELD_NUMBER: _ClassVar[int]
    cluster_version: int
    pending_nodes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, cluster_version: _Optional[int] = ..., pending_nodes: _Optional[_Iterable[int]] = ...) -> None: ...

class RotateKeyRequest(_message.Message):
    __slots__ = ("retire",)
    RETIRE_FIELD_NUMBER: _ClassVar[int]
    retire: bool
    def __init__(self, retire: _Optional[bool] = ...) -> None: ...

class RotateKeyResponse(_message.Message):
    __slots__ = ("pending_nodes", "previous_key_tokens")
    PENDING_NODES_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_KEY_TOKENS_FIELD_NUMBER: _ClassVar[int]
    pending_nodes: _containers.RepeatedScalarFieldContainer[int]
    previous_key_tokens: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, pending_nodes: _Optional[_Iterable[int]] = ..., previous_key_tokens: _Optional[_Iterable[str]] = ...) -> None: ...

class DrainNodeRequest(_message.Message):
    __slots__ = ("node_id", "cancel", "map_epoch")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    MAP_EPOCH_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    cancel: bool
    map_epoch: int
    def __init__(self, node_id: _Optional[int] = ..., cancel: _Optional[bool] = ..., map_epoch: _Optional[int] = ...) -> None: ...

class DrainNodeResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class RemoveNodeRequest(_message.Message):
    __slots__ = ("node_id", "force", "map_epoch", "accept_data_loss")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    MAP_EPOCH_FIELD_NUMBER: _ClassVar[int]
    ACCEPT_DATA_LOSS_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    force: bool
    map_epoch: int
    accept_data_loss: bool
    def __init__(self, node_id: _Optional[int] = ..., force: _Optional[bool] = ..., map_epoch: _Optional[int] = ..., accept_data_loss: _Optional[bool] = ...) -> None: ...

class RemoveNodeResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class RecoverClusterRequest(_message.Message):
    __slots__ = ("abandoned_voters", "stopped_endpoints")
    ABANDONED_VOTERS_FIELD_NUMBER: _ClassVar[int]
    STOPPED_ENDPOINTS_FIELD_NUMBER: _ClassVar[int]
    abandoned_voters: _containers.RepeatedScalarFieldContainer[int]
    stopped_endpoints: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, abandoned_voters: _Optional[_Iterable[int]] = ..., stopped_endpoints: _Optional[_Iterable[str]] = ...) -> None: ...

class RecoverClusterResponse(_message.Message):
    __slots__ = ("leader", "voters", "missing_voters", "retained_log_index", "obstacle", "resume_obstacle", "has_release_mismatch", "silent_endpoints")
    LEADER_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    MISSING_VOTERS_FIELD_NUMBER: _ClassVar[int]
    RETAINED_LOG_INDEX_FIELD_NUMBER: _ClassVar[int]
    OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    RESUME_OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    HAS_RELEASE_MISMATCH_FIELD_NUMBER: _ClassVar[int]
    SILENT_ENDPOINTS_FIELD_NUMBER: _ClassVar[int]
    leader: int
    voters: _containers.RepeatedCompositeFieldContainer[VoterStatus]
    missing_voters: _containers.RepeatedScalarFieldContainer[int]
    retained_log_index: int
    obstacle: str
    resume_obstacle: str
    has_release_mismatch: bool
    silent_endpoints: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, leader: _Optional[int] = ..., voters: _Optional[_Iterable[_Union[VoterStatus, _Mapping]]] = ..., missing_voters: _Optional[_Iterable[int]] = ..., retained_log_index: _Optional[int] = ..., obstacle: _Optional[str] = ..., resume_obstacle: _Optional[str] = ..., has_release_mismatch: _Optional[bool] = ..., silent_endpoints: _Optional[_Iterable[str]] = ...) -> None: ...

class ResumeClusterRequest(_message.Message):
    __slots__ = ("lost_voters", "stopped_endpoints")
    LOST_VOTERS_FIELD_NUMBER: _ClassVar[int]
    STOPPED_ENDPOINTS_FIELD_NUMBER: _ClassVar[int]
    lost_voters: _containers.RepeatedScalarFieldContainer[int]
    stopped_endpoints: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, lost_voters: _Optional[_Iterable[int]] = ..., stopped_endpoints: _Optional[_Iterable[str]] = ...) -> None: ...

class ResumeClusterResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class VoterStatus(_message.Message):
    __slots__ = ("id", "endpoint", "is_reachable", "wait_reason", "last_log_index")
    ID_FIELD_NUMBER: _ClassVar[int]
    ENDPOINT_FIELD_NUMBER: _ClassVar[int]
    IS_REACHABLE_FIELD_NUMBER: _ClassVar[int]
    WAIT_REASON_FIELD_NUMBER: _ClassVar[int]
    LAST_LOG_INDEX_FIELD_NUMBER: _ClassVar[int]
    id: int
    endpoint: str
    is_reachable: bool
    wait_reason: str
    last_log_index: int
    def __init__(self, id: _Optional[int] = ..., endpoint: _Optional[str] = ..., is_reachable: _Optional[bool] = ..., wait_reason: _Optional[str] = ..., last_log_index: _Optional[int] = ...) -> None: ...

class BeginHistoryRequest(_message.Message):
    __slots__ = ("id", "foreign_version", "lacks_outcomes", "awaits_outcomes", "allow_erasure")
    ID_FIELD_NUMBER: _ClassVar[int]
    FOREIGN_VERSION_FIELD_NUMBER: _ClassVar[int]
    LACKS_OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    AWAITS_OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    ALLOW_ERASURE_FIELD_NUMBER: _ClassVar[int]
    id: int
    foreign_version: int
    lacks_outcomes: bool
    awaits_outcomes: bool
    allow_erasure: bool
    def __init__(self, id: _Optional[int] = ..., foreign_version: _Optional[int] = ..., lacks_outcomes: _Optional[bool] = ..., awaits_outcomes: _Optional[bool] = ..., allow_erasure: _Optional[bool] = ...) -> None: ...

class BeginHistoryResponse(_message.Message):
    __slots__ = ("version",)
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...

class ExportOutcomesRequest(_message.Message):
    __slots__ = ("version", "cursor", "after")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    version: int
    cursor: bytes
    after: int
    def __init__(self, version: _Optional[int] = ..., cursor: _Optional[bytes] = ..., after: _Optional[int] = ...) -> None: ...

class ExportOutcomesResponse(_message.Message):
    __slots__ = ("page", "next_cursor", "after", "versions", "token_revision")
    PAGE_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_REVISION_FIELD_NUMBER: _ClassVar[int]
    page: bytes
    next_cursor: bytes
    after: int
    versions: _containers.RepeatedScalarFieldContainer[int]
    token_revision: int
    def __init__(self, page: _Optional[bytes] = ..., next_cursor: _Optional[bytes] = ..., after: _Optional[int] = ..., versions: _Optional[_Iterable[int]] = ..., token_revision: _Optional[int] = ...) -> None: ...

class ImportOutcomesRequest(_message.Message):
    __slots__ = ("page", "is_last")
    PAGE_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    page: bytes
    is_last: bool
    def __init__(self, page: _Optional[bytes] = ..., is_last: _Optional[bool] = ...) -> None: ...

class ImportOutcomesResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetRestoreFenceRequest(_message.Message):
    __slots__ = ("prefix",)
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    def __init__(self, prefix: _Optional[str] = ...) -> None: ...

class GetRestoreFenceResponse(_message.Message):
    __slots__ = ("source", "fences", "cluster_version")
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    FENCES_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    source: str
    fences: _containers.RepeatedCompositeFieldContainer[RestoreFence]
    cluster_version: int
    def __init__(self, source: _Optional[str] = ..., fences: _Optional[_Iterable[_Union[RestoreFence, _Mapping]]] = ..., cluster_version: _Optional[int] = ...) -> None: ...

class RestoreFence(_message.Message):
    __slots__ = ("prefix", "source", "start_version", "end_version")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    START_VERSION_FIELD_NUMBER: _ClassVar[int]
    END_VERSION_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    source: str
    start_version: int
    end_version: int
    def __init__(self, prefix: _Optional[str] = ..., source: _Optional[str] = ..., start_version: _Optional[int] = ..., end_version: _Optional[int] = ...) -> None: ...

class SetRestoreFenceRequest(_message.Message):
    __slots__ = ("prefix", "source", "is_ended", "snapshot", "successors")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    IS_ENDED_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SUCCESSORS_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    source: str
    is_ended: bool
    snapshot: int
    successors: _containers.RepeatedCompositeFieldContainer[RestoreFence]
    def __init__(self, prefix: _Optional[str] = ..., source: _Optional[str] = ..., is_ended: _Optional[bool] = ..., snapshot: _Optional[int] = ..., successors: _Optional[_Iterable[_Union[RestoreFence, _Mapping]]] = ...) -> None: ...

class SetRestoreFenceResponse(_message.Message):
    __slots__ = ("was_active",)
    WAS_ACTIVE_FIELD_NUMBER: _ClassVar[int]
    was_active: bool
    def __init__(self, was_active: _Optional[bool] = ...) -> None: ...
