"""Client of Quire, a replicated object store with serializable transactions."""

from quire._client import Client
from quire._errors import QuireError
from quire._retry import Result
from quire._snapshot import Listing, Snapshot
from quire._transaction import Transaction
from quire._upload import Upload
from quire.v1.quire_pb2 import GetResult, ObjectInfo, Outcome
from quire.v1.search_pb2 import SearchFilter, SearchOrder, SearchRequest, SearchResponse, WatchedTransaction

__all__ = [
    "Client",
    "GetResult",
    "Listing",
    "ObjectInfo",
    "Outcome",
    "QuireError",
    "Result",
    "SearchFilter",
    "SearchOrder",
    "SearchRequest",
    "SearchResponse",
    "Snapshot",
    "Transaction",
    "Upload",
    "WatchedTransaction",
]
