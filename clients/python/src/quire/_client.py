"""The public entry point."""

import copy
import functools
import os
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Self

from quire._checkpoint import Checkpoint
from quire._commit import Committer
from quire._errors import QuireError
from quire._renewal import Renewal
from quire._retry import Result, TransactionRunner
from quire._router import REFRESH_INTERVAL_SECONDS, Router
from quire._snapshot import Snapshot
from quire._source import BinaryReader, SourceGuard
from quire._transaction import Transaction
from quire._transport import Transport
from quire._upload import Upload, UploadLeases, renew_upload, upload_body
from quire.v1.quire_pb2 import Outcome
from quire.v1.search_pb2 import SearchRequest, SearchResponse, WatchedTransaction, WatchRequest, WatchResponse

DEFAULT_SEARCH_WAIT_MS = 5_000
MAX_SEARCH_WAIT_MS = 30_000
SEARCH_POLL_WAIT_MS = 5_000
WATCH_WAIT_MS = 2_000
MAX_WATCH_RESPONSE_BYTES = 2 << 20


def start_refreshes(router: Router) -> Renewal:
    """Keep the nodes of an idle client current, since all that it knows may be replaced."""

    def refresh_nodes() -> float:
        router.refresh_nodes()
        return REFRESH_INTERVAL_SECONDS

    return Renewal(refresh_nodes, REFRESH_INTERVAL_SECONDS)


class Client:
    """A thread-safe connection to one cluster."""

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str = "",
        ca_certificate: str | None = None,
        timeout: float = 30.0,
        use_discovery: bool = True,
        get_traceparent: Callable[[], str | None] | None = None,
    ) -> None:
        """Connect to any of endpoints, each HOST:PORT.

        ca_certificate is PEM text, and enables TLS. timeout limits the resends of each request, in seconds.
        Without use_discovery, failover is restricted to endpoints.
        get_traceparent returns the W3C traceparent of the current span, and is called before each request.
        """
        self._transport = Transport(token, ca_certificate, get_traceparent)
        try:
            self._router = Router(self._transport, endpoints, timeout, use_discovery)
        except BaseException:
            self._transport.close()
            raise
        self._committer = Committer(self._router)
        self._refreshes = start_refreshes(self._router) if use_discovery else None
        if self._refreshes:
            # The thread refers to the router, but not to the client.
            weakref.finalize(self, self._refreshes.stop_renewal)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        if self._refreshes:
            self._refreshes.stop_renewal()
        self._transport.close()

    def run_transaction(
        self,
        function: Callable[[Transaction], None],
        *,
        idempotency_key: str | None = None,
        retry_timeout: float = 60.0,
    ) -> Result:
        """Run function and commit its writes. After a conflict, run it again for up to retry_timeout seconds.

        At most one call per idempotency_key ever commits, and later calls return its result.
        """
        runner = TransactionRunner(self._router, self._committer, function, idempotency_key, retry_timeout)
        with runner.leases:
            return runner.run_transaction()

    def get_snapshot(self, version: int = 0) -> Snapshot:
        """Return a reader at version. With 0, it includes every commit acknowledged before its first read."""
        return Snapshot(self._router, version)

    def get_outcome(self, transaction_id: str) -> Outcome | None:
        """Return the decision of transaction_id, or None if the transaction may still commit."""
        return self._committer.get_outcome(transaction_id)

    def resolve_outcome(self, transaction_id: str, snapshot: int) -> Outcome:
        """Return the decision of transaction_id, and log an abort if there is none. Safe to repeat."""
        return self._committer.resolve_outcome(transaction_id, snapshot)

    def upload_body(
        self, source: BinaryReader | Iterable[bytes], *, checkpoint_path: str | os.PathLike[str] | None = None
    ) -> Upload:
        """Stream a binary file or chunks. Pass the result to Transaction.put_object within the upload lease.

        The file at checkpoint_path records the stored parts. A later call with it reads source from the start, but
        sends only from the first part that is absent or differs. The caller deletes the file after the commit.
        A failed call rewinds a seekable source. Any other file or iterator serves only one call.
        """
        path = None if checkpoint_path is None else os.path.abspath(checkpoint_path)
        with SourceGuard(source, path) as chunks, UploadLeases(self._router) as leases:
            if path is None:
                return upload_body(self._router, leases, chunks)
            with open(path, "a+b", buffering=0, opener=functools.partial(os.open, mode=0o600)) as file:
                return upload_body(self._router, leases, chunks, Checkpoint(file))

    def renew_upload(self, upload: Upload) -> None:
        """Restart the lease of an uncommitted upload."""
        renew_upload(self._router, upload.handle)

    def search_pages(self, request: SearchRequest) -> Iterator[SearchResponse]:
        """Yield all pages of a search, at one version."""
        request = copy.deepcopy(request)
        if not request.max_wait_ms:
            request.max_wait_ms = MAX_SEARCH_WAIT_MS if request.min_version else DEFAULT_SEARCH_WAIT_MS
        while True:
            page = self._fetch_search_page(copy.deepcopy(request))
            request.page_token = page.next_page_token
            yield page
            if not request.page_token:
                return

    def _fetch_search_page(self, request: SearchRequest) -> SearchResponse:
        """Wait for max_wait_ms in total, also if a node refuses without waiting."""
        deadline, attempt_count = time.monotonic() + request.max_wait_ms / 1000, 0
        while True:
            # Short waits detect a silent node early.
            request.max_wait_ms = max(1, min(SEARCH_POLL_WAIT_MS, int((deadline - time.monotonic()) * 1000)))
            try:
                return self._router.send_request(
                    request, SearchResponse, server_wait_ms=request.max_wait_ms, is_paid=attempt_count > 0
                )
            except QuireError as error:
                if error.code != "index_unavailable":
                    raise
                attempt_count += 1
                self._router.pay_for_retry(attempt_count, deadline)
                if time.monotonic() >= deadline:
                    raise

    def watch_prefix(self, prefix: str, *, after: int = 0, with_progress: bool = False) -> Iterator[WatchedTransaction]:
        """Yield each transaction under prefix above version `after` once, whole and in version order.

        With after=0, the watch starts when the iteration does. with_progress adds events without changes, whose
        versions can resume the watch of an idle prefix.
        """
        request = WatchRequest(prefix=prefix, after=after, max_response_bytes=MAX_WATCH_RESPONSE_BYTES)
        event = WatchedTransaction()
        while True:
            # A request that does not wait fixes the start, so that a failover cannot skip a commit.
            request.max_wait_ms = WATCH_WAIT_MS if request.after else 0
            response = self._router.send_request(request, WatchResponse, server_wait_ms=request.max_wait_ms)
            request.after, request.start_key = response.through, response.next_start_key
            request.read_ticket = response.read_ticket
            for part in response.transactions:
                event.MergeFrom(part)
                if not response.next_start_key:
                    after = event.version
                    yield event
                    event = WatchedTransaction()
            if with_progress and response.through > after:
                after = response.through
                yield WatchedTransaction(version=after)
