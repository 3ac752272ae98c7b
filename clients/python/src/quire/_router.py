"""Discovery, resends and failover."""

import contextlib
import functools
import math
import random
import re
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from google.protobuf.message import Message

from quire._budget import RetryBudget
from quire._errors import QuireError
from quire._shared import SharedCalls
from quire._transport import NoReplyError, NotSentError, Response, Transport
from quire.v1.quire_pb2 import GetEndpointsRequest, GetEndpointsResponse, ReadRequest, ReadResponse

FIRST_ATTEMPT_TIMEOUT_SECONDS = 3.0
MIN_ATTEMPT_TIMEOUT_SECONDS = 0.1
# The transfer time of later attempts counts toward the timeout, so that a call ends on a link that always breaks.
MAX_CREDITED_ATTEMPT_COUNT = 3
SEED_TIMEOUT_SECONDS = 1.0
# A join, a drain and a removal can replace every known node within seconds.
DISCOVERY_INTERVAL_SECONDS = 1.0
# Replaces DISCOVERY_INTERVAL_SECONDS for first attempts without use_discovery.
VERIFICATION_INTERVAL_SECONDS = 30.0
# The period of discoveries in an idle client.
REFRESH_INTERVAL_SECONDS = 30.0
# While commit gateways refuse, a client tries one other node in this time, in case they are isolated.
OTHER_NODE_INTERVAL_SECONDS = 1.0
TRANSIENT_CODES = ("unavailable", "overloaded")


@dataclass
class DecisionState:
    """Records whether a failed attempt to log a decision may have taken effect."""

    has_unknown_effect: bool = False


@dataclass
class FailureHistory:
    """The failed attempts of one request."""

    # The addresses whose last attempt got a reply, least recently tried first.
    refusing_addresses: list[str] = field(default_factory=list)
    unreachable_addresses: set[str] = field(default_factory=set)

    def record_failure(self, address: str, is_reply: bool) -> None:
        self.refusing_addresses = [other for other in self.refusing_addresses if other != address]
        if is_reply:
            self.refusing_addresses.append(address)
            self.unreachable_addresses.discard(address)
        else:
            self.unreachable_addresses.add(address)


def wait_for_retry(attempt_count: int) -> None:
    time.sleep(random.uniform(0, 0.002 * 2 ** min(attempt_count, 8)))


def start_thread(function: Callable[[], None]) -> threading.Thread | None:
    """Return None if no thread can start, as after the main thread has ended in some versions of Python."""
    thread = threading.Thread(target=function, name="quire", daemon=True)
    with contextlib.suppress(RuntimeError):
        thread.start()
        return thread
    return None


def check_confirmation(address: str, request: Message, response: Message) -> None:
    """Refuse the response to a read whose history_snapshot the node has ignored. Release 0.5.0 knows all other fields.

    A ReadBody needs no check, since its data must have the SHA-256 that such a read has returned.
    """
    is_required = isinstance(request, ReadRequest) and request.history_snapshot > request.snapshot
    if is_required and isinstance(response, ReadResponse) and not response.history_snapshot:
        message = f"{address} runs release 0.5.0, which ignores the field history_snapshot; upgrade the cluster"
        raise QuireError("unavailable", message)


class Router:
    """Sends all calls to one node until it fails. Threads share it without a lock: a race costs one attempt."""

    def __init__(self, transport: Transport, seeds: Sequence[str], timeout: float, use_discovery: bool) -> None:
        if not seeds or not all(re.fullmatch(r"([\w.-]+|\[[\w:.]+\]):\d{1,5}", seed) for seed in seeds):
            raise QuireError("invalid_argument", f"endpoints is {seeds!r}; expected a list of HOST:PORT addresses")
        if not timeout > 0:
            raise QuireError("invalid_argument", f"timeout is {timeout}; expected a positive number of seconds")
        self.timeout = timeout
        self._transport = transport
        self._use_discovery = use_discovery
        self._seeds = self._addresses = self._gateways = list(dict.fromkeys(random.sample(seeds, len(seeds))))
        self._discovery_times: dict[str, float] = {}
        self._discoveries = SharedCalls()
        self._budget = RetryBudget()
        self._other_node_time = -math.inf
        self._cluster_id = self._lineage = ""
        ids_by_seed = self._fetch_cluster_ids()
        cluster_ids = set(ids_by_seed.values()) - {""}
        if len(cluster_ids) > 1:
            raise QuireError("invalid_argument", f"endpoints belong to different clusters: {sorted(cluster_ids)}")
        self._cluster_id = next(iter(cluster_ids), "")
        # A seed that has refused the token may be in another cluster.
        self._address = max(self._seeds, key=lambda seed: ids_by_seed[seed])
        self.send_request(GetEndpointsRequest(), GetEndpointsResponse)

    def send_request(
        self,
        request: Message,
        response_type: type[Response],
        *,
        server_wait_ms: int = 0,
        decision: DecisionState | None = None,
        is_paid: bool = False,
    ) -> Response:
        """Resend an idempotent request until a node gives a final response or the timeout passes.

        is_paid means that the first attempt follows pay_for_retry.
        """
        server_wait = server_wait_ms / 1000
        deadline = time.monotonic() + self.timeout + server_wait
        # A silent node fails the discovery, so it does not lengthen the wait for the next one.
        discovery_timeout = request_timeout = FIRST_ATTEMPT_TIMEOUT_SECONDS
        address, attempt_count = self._address, 0
        silent_addresses: set[str] = set()
        history = FailureHistory()
        while True:
            start_time, is_sent = time.monotonic(), False
            remaining_time = min(max(deadline - start_time, MIN_ATTEMPT_TIMEOUT_SECONDS), self.timeout)
            timeout = min(discovery_timeout, remaining_time)
            try:
                self._verify_node(address, timeout, is_retry=attempt_count > 0)
                start_time, is_sent = time.monotonic(), True
                timeout = min(request_timeout, remaining_time) + server_wait
                response = self._transport.send_request(address, request, response_type, timeout, self._build_headers())
                check_confirmation(address, request, response)
                self._budget.record_success(is_paid)
                if attempt_count:
                    self._address = address
                return response
            except QuireError as error:
                is_unknown = isinstance(error, NoReplyError) or error.code in ("outcome_unknown", "internal")
                if decision and is_sent and is_unknown:
                    decision.has_unknown_effect = True
                elif error.code not in TRANSIENT_CODES:
                    raise
                if (transfer_time := time.monotonic() - start_time - timeout) >= 0:
                    if is_sent:
                        request_timeout *= 2
                    if address in silent_addresses:
                        discovery_timeout *= 2
                        silent_addresses.clear()
                    if attempt_count < MAX_CREDITED_ATTEMPT_COUNT:
                        # An attempt outlasts its timeout only while its bytes flow.
                        deadline += transfer_time
                    silent_addresses.add(address)
                is_reply = not isinstance(error, NoReplyError | NotSentError)
                history.record_failure(address, is_reply)
                failed_address, address = address, self._choose_next_address(address, error, history)
                if not is_reply:
                    self._discovery_times.pop(failed_address, None)
                    if self._address == failed_address:
                        self._address = address
                attempt_count += 1
                # An unreachable node has done no work, unlike one that has replied or has let the request time out.
                if is_paid := is_reply or (is_sent and is_unknown and transfer_time >= 0):
                    self.pay_for_retry(attempt_count, deadline)
                else:
                    wait_for_retry(attempt_count)
                if time.monotonic() >= deadline:
                    code = "overloaded" if error.code == "overloaded" else "unavailable"
                    raise QuireError(code, f"no response within {self.timeout} s: {error.message}") from error

    def send_once(self, request: Message, response_type: type[Message], timeout: float) -> None:
        """Make one attempt at an advisory request, and ignore its result."""
        with contextlib.suppress(QuireError):
            self._transport.send_request(self._address, request, response_type, timeout, self._build_headers())

    def refresh_nodes(self) -> None:
        """Make one attempt at a discovery. After a failure, the next one goes to another node."""
        address = self._address
        try:
            self._verify_node(address, FIRST_ATTEMPT_TIMEOUT_SECONDS, is_retry=False)
        except QuireError:
            if self._address == address:
                self._address = self._get_next_address(address)

    def _get_next_address(self, address: str) -> str:
        addresses = self._addresses
        return addresses[(addresses.index(address) + 1) % len(addresses) if address in addresses else 0]

    def pay_for_retry(self, attempt_count: int, deadline: float) -> None:
        """Back off until the budget has paid for an attempt, deadline has passed, or the client is closed."""
        wait_for_retry(attempt_count)
        while time.monotonic() < deadline and not self._transport.is_closed and not self._budget.take_attempt():
            attempt_count += 2
            wait_for_retry(attempt_count)

    def _choose_next_address(self, address: str, error: QuireError, history: FailureHistory) -> str:
        """Keep a refused request at the commit gateways: the fault is almost always the cluster's."""
        addresses, refusing = self._addresses, history.refusing_addresses
        gateways = [gateway for gateway in self._gateways if gateway not in history.unreachable_addresses]
        if not refusing or (not gateways and error.code != "overloaded"):
            return self._get_next_address(address)
        if untried := [gateway for gateway in gateways if gateway not in refusing]:
            return untried[0]
        if error.code != "overloaded" and time.monotonic() - self._other_node_time >= OTHER_NODE_INTERVAL_SECONDS:
            tried = history.unreachable_addresses.union(refusing)
            if other := next((other for other in addresses if other not in tried), None):
                self._other_node_time = time.monotonic()
                return other
        return min(gateways, key=refusing.index, default=address)

    def _build_headers(self) -> dict[str, str]:
        """Return the headers by which a node of another cluster or history knows to refuse the request."""
        headers = {"Quire-Cluster-Id": self._cluster_id, "Quire-Lineage": self._lineage}
        return {name: value for name, value in headers.items() if value}

    def _fetch_endpoints(self, address: str, timeout: float) -> GetEndpointsResponse:
        request = GetEndpointsRequest(lineage=self._lineage)
        return self._transport.send_request(address, request, GetEndpointsResponse, timeout, self._build_headers())

    def _fetch_cluster_ids(self) -> dict[str, str]:
        """Return the cluster id of each seed, or "" for one that has failed."""
        ids_by_seed = dict.fromkeys(self._seeds, "")

        def fetch_cluster_id(seed: str) -> None:
            with contextlib.suppress(QuireError):
                ids_by_seed[seed] = self._fetch_endpoints(seed, SEED_TIMEOUT_SECONDS).cluster_id

        threads = {seed: start_thread(functools.partial(fetch_cluster_id, seed)) for seed in self._seeds}
        for seed, thread in threads.items():
            if thread:
                thread.join()
            else:
                fetch_cluster_id(seed)
        return ids_by_seed

    def _verify_node(self, address: str, timeout: float, is_retry: bool) -> None:
        """Run or join a discovery at address, unless one has succeeded recently."""
        interval = DISCOVERY_INTERVAL_SECONDS if self._use_discovery or is_retry else VERIFICATION_INTERVAL_SECONDS
        if time.monotonic() - self._discovery_times.get(address, -math.inf) < interval:
            return
        try:
            self._discoveries.run_call(address, lambda: self._discover_nodes(address, timeout), timeout)
        except TimeoutError as error:
            raise NoReplyError("unavailable", f"{address}: the discovery timed out") from error

    def _discover_nodes(self, address: str, timeout: float) -> None:
        """Verify the cluster of a node, and update the lineage and the addresses."""
        response = self._fetch_endpoints(address, timeout)
        if not response.lineage:
            message = f"{address} runs release 0.4.0 or earlier, which ignores fields of this client's requests"
            raise QuireError("unavailable", f"{message}; upgrade the cluster")
        self._cluster_id = self._cluster_id or response.cluster_id
        if response.cluster_id != self._cluster_id:
            raise QuireError("unavailable", f"{address} is in cluster {response.cluster_id}, not {self._cluster_id}")
        self._lineage = response.lineage
        if self._use_discovery:
            nodes = random.sample(list(response.endpoints), len(response.endpoints))
            nodes.sort(key=lambda node: (node.is_down, node.is_slow, not node.is_commit_gateway))
            down_addresses = {node.address for node in nodes if node.is_down}
            addresses = dict.fromkeys(self._seeds + [node.address for node in nodes])
            self._addresses = sorted(addresses, key=down_addresses.__contains__)
            gateways = [node.address for node in nodes if node.is_commit_gateway and not node.is_down]
            self._gateways = gateways or self._seeds
        self._discovery_times[address] = time.monotonic()
