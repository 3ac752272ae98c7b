from quire.v1 import quire_pb2 as _quire_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class SearchOrder(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    SEARCH_ORDER_UNSPECIFIED: _ClassVar[SearchOrder]
    SEARCH_ORDER_NEWEST_FIRST: _ClassVar[SearchOrder]
    SEARCH_ORDER_OLDEST_FIRST: _ClassVar[SearchOrder]
SEARCH_ORDER_UNSPECIFIED: SearchOrder
SEARCH_ORDER_NEWEST_FIRST: SearchOrder
SEARCH_ORDER_OLDEST_FIRST: SearchOrder

class SearchRequest(_message.Message):
    __slots__ = ("path", "prefix", "text", "scope", "min_version", "max_wait_ms", "limit", "page_token", "with_snippets", "exact_scope", "filter", "order")
    PATH_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    MIN_VERSION_FIELD_NUMBER: _ClassVar[int]
    MAX_WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    WITH_SNIPPETS_FIELD_NUMBER: _ClassVar[int]
    EXACT_SCOPE_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    ORDER_FIELD_NUMBER: _ClassVar[int]
    path: str
    prefix: str
    text: str
    scope: str
    min_version: int
    max_wait_ms: int
    limit: int
    page_token: bytes
    with_snippets: bool
    exact_scope: bool
    filter: SearchFilter
    order: SearchOrder
    def __init__(self, path: _Optional[str] = ..., prefix: _Optional[str] = ..., text: _Optional[str] = ..., scope: _Optional[str] = ..., min_version: _Optional[int] = ..., max_wait_ms: _Optional[int] = ..., limit: _Optional[int] = ..., page_token: _Optional[bytes] = ..., with_snippets: _Optional[bool] = ..., exact_scope: _Optional[bool] = ..., filter: _Optional[_Union[SearchFilter, _Mapping]] = ..., order: _Optional[_Union[SearchOrder, str]] = ...) -> None: ...

class SearchFilter(_message.Message):
    __slots__ = ("content_types", "min_size", "max_size", "modified_since_ms", "modified_before_ms", "metadata")
    class MetadataEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    CONTENT_TYPES_FIELD_NUMBER: _ClassVar[int]
    MIN_SIZE_FIELD_NUMBER: _ClassVar[int]
    MAX_SIZE_FIELD_NUMBER: _ClassVar[int]
    MODIFIED_SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    MODIFIED_BEFORE_MS_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    content_types: _containers.RepeatedScalarFieldContainer[str]
    min_size: int
    max_size: int
    modified_since_ms: int
    modified_before_ms: int
    metadata: _containers.ScalarMap[str, str]
    def __init__(self, content_types: _Optional[_Iterable[str]] = ..., min_size: _Optional[int] = ..., max_size: _Optional[int] = ..., modified_since_ms: _Optional[int] = ..., modified_before_ms: _Optional[int] = ..., metadata: _Optional[_Mapping[str, str]] = ...) -> None: ...

class SearchResponse(_message.Message):
    __slots__ = ("version", "total", "total_bytes", "hits", "next_page_token", "unindexed", "unindexed_by_reason")
    class UnindexedByReasonEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    TOTAL_BYTES_FIELD_NUMBER: _ClassVar[int]
    HITS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    UNINDEXED_FIELD_NUMBER: _ClassVar[int]
    UNINDEXED_BY_REASON_FIELD_NUMBER: _ClassVar[int]
    version: int
    total: int
    total_bytes: int
    hits: _containers.RepeatedCompositeFieldContainer[SearchHit]
    next_page_token: bytes
    unindexed: int
    unindexed_by_reason: _containers.ScalarMap[str, int]
    def __init__(self, version: _Optional[int] = ..., total: _Optional[int] = ..., total_bytes: _Optional[int] = ..., hits: _Optional[_Iterable[_Union[SearchHit, _Mapping]]] = ..., next_page_token: _Optional[bytes] = ..., unindexed: _Optional[int] = ..., unindexed_by_reason: _Optional[_Mapping[str, int]] = ...) -> None: ...

class SearchHit(_message.Message):
    __slots__ = ("key", "size", "version", "score", "snippet", "highlights", "write_time_ms")
    KEY_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    SCORE_FIELD_NUMBER: _ClassVar[int]
    SNIPPET_FIELD_NUMBER: _ClassVar[int]
    HIGHLIGHTS_FIELD_NUMBER: _ClassVar[int]
    WRITE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    key: str
    size: int
    version: int
    score: float
    snippet: str
    highlights: _containers.RepeatedCompositeFieldContainer[Highlight]
    write_time_ms: int
    def __init__(self, key: _Optional[str] = ..., size: _Optional[int] = ..., version: _Optional[int] = ..., score: _Optional[float] = ..., snippet: _Optional[str] = ..., highlights: _Optional[_Iterable[_Union[Highlight, _Mapping]]] = ..., write_time_ms: _Optional[int] = ...) -> None: ...

class Highlight(_message.Message):
    __slots__ = ("start", "end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    start: int
    end: int
    def __init__(self, start: _Optional[int] = ..., end: _Optional[int] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ("prefix", "after", "max_wait_ms", "max_response_bytes", "start_key", "ignores_restore", "includes_hidden", "read_ticket")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    MAX_WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_RESPONSE_BYTES_FIELD_NUMBER: _ClassVar[int]
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    IGNORES_RESTORE_FIELD_NUMBER: _ClassVar[int]
    INCLUDES_HIDDEN_FIELD_NUMBER: _ClassVar[int]
    READ_TICKET_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    after: int
    max_wait_ms: int
    max_response_bytes: int
    start_key: str
    ignores_restore: bool
    includes_hidden: bool
    read_ticket: bytes
    def __init__(self, prefix: _Optional[str] = ..., after: _Optional[int] = ..., max_wait_ms: _Optional[int] = ..., max_response_bytes: _Optional[int] = ..., start_key: _Optional[str] = ..., ignores_restore: _Optional[bool] = ..., includes_hidden: _Optional[bool] = ..., read_ticket: _Optional[bytes] = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ("transactions", "through", "next_start_key", "read_ticket")
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    NEXT_START_KEY_FIELD_NUMBER: _ClassVar[int]
    READ_TICKET_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[WatchedTransaction]
    through: int
    next_start_key: str
    read_ticket: bytes
    def __init__(self, transactions: _Optional[_Iterable[_Union[WatchedTransaction, _Mapping]]] = ..., through: _Optional[int] = ..., next_start_key: _Optional[str] = ..., read_ticket: _Optional[bytes] = ...) -> None: ...

class WatchedTransaction(_message.Message):
    __slots__ = ("version", "changes", "time_ms", "principal")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    version: int
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    time_ms: int
    principal: str
    def __init__(self, version: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., time_ms: _Optional[int] = ..., principal: _Optional[str] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ("key", "object", "moved_from")
    KEY_FIELD_NUMBER: _ClassVar[int]
    OBJECT_FIELD_NUMBER: _ClassVar[int]
    MOVED_FROM_FIELD_NUMBER: _ClassVar[int]
    key: str
    object: _quire_pb2.ObjectInfo
    moved_from: str
    def __init__(self, key: _Optional[str] = ..., object: _Optional[_Union[_quire_pb2.ObjectInfo, _Mapping]] = ..., moved_from: _Optional[str] = ...) -> None: ...

class GetIndexStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetIndexStatusResponse(_message.Message):
    __slots__ = ("version", "partitions")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    version: int
    partitions: _containers.RepeatedCompositeFieldContainer[IndexPartitionStatus]
    def __init__(self, version: _Optional[int] = ..., partitions: _Optional[_Iterable[_Union[IndexPartitionStatus, _Mapping]]] = ...) -> None: ...

class IndexPartitionStatus(_message.Message):
    __slots__ = ("id", "range", "builder", "standby", "state", "path", "text", "persisted_version", "standby_version", "object_count", "memory_bytes", "disk_bytes", "tokenized_count", "last_recovery", "progress")
    ID_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    BUILDER_FIELD_NUMBER: _ClassVar[int]
    STANDBY_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    PERSISTED_VERSION_FIELD_NUMBER: _ClassVar[int]
    STANDBY_VERSION_FIELD_NUMBER: _ClassVar[int]
    OBJECT_COUNT_FIELD_NUMBER: _ClassVar[int]
    MEMORY_BYTES_FIELD_NUMBER: _ClassVar[int]
    DISK_BYTES_FIELD_NUMBER: _ClassVar[int]
    TOKENIZED_COUNT_FIELD_NUMBER: _ClassVar[int]
    LAST_RECOVERY_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    id: int
    range: _quire_pb2.KeyRange
    builder: int
    standby: int
    state: str
    path: GenerationStatus
    text: GenerationStatus
    persisted_version: int
    standby_version: int
    object_count: int
    memory_bytes: int
    disk_bytes: int
    tokenized_count: int
    last_recovery: str
    progress: RebuildProgress
    def __init__(self, id: _Optional[int] = ..., range: _Optional[_Union[_quire_pb2.KeyRange, _Mapping]] = ..., builder: _Optional[int] = ..., standby: _Optional[int] = ..., state: _Optional[str] = ..., path: _Optional[_Union[GenerationStatus, _Mapping]] = ..., text: _Optional[_Union[GenerationStatus, _Mapping]] = ..., persisted_version: _Optional[int] = ..., standby_version: _Optional[int] = ..., object_count: _Optional[int] = ..., memory_bytes: _Optional[int] = ..., disk_bytes: _Optional[int] = ..., tokenized_count: _Optional[int] = ..., last_recovery: _Optional[str] = ..., progress: _Optional[_Union[RebuildProgress, _Mapping]] = ...) -> None: ...

class GenerationStatus(_message.Message):
    __slots__ = ("number", "through", "lag_ms", "stamp")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    LAG_MS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    number: int
    through: int
    lag_ms: int
    stamp: _containers.RepeatedCompositeFieldContainer[SourceStamp]
    def __init__(self, number: _Optional[int] = ..., through: _Optional[int] = ..., lag_ms: _Optional[int] = ..., stamp: _Optional[_Iterable[_Union[SourceStamp, _Mapping]]] = ..., **kwargs) -> None: ...

class SourceStamp(_message.Message):
    __slots__ = ("shard", "node", "through")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    shard: int
    node: int
    through: int
    def __init__(self, shard: _Optional[int] = ..., node: _Optional[int] = ..., through: _Optional[int] = ...) -> None: ...

class RebuildProgress(_message.Message):
    __slots__ = ("done_count", "total_count", "remaining_ms")
    DONE_COUNT_FIELD_NUMBER: _ClassVar[int]
    TOTAL_COUNT_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    done_count: int
    total_count: int
    remaining_ms: int
    def __init__(self, done_count: _Optional[int] = ..., total_count: _Optional[int] = ..., remaining_ms: _Optional[int] = ...) -> None: ...

class DropIndexesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class DropIndexesResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class RebuildIndexesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class RebuildIndexesResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
