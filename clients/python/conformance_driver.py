"""Executes the commands of the conformance suite. clients/conformance/driver_test.go defines the protocol."""

import contextlib
import hashlib
import io
import itertools
import json
import sys
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import quire

JsonObject = dict[str, Any]
Item = TypeVar("Item")

streams_by_key: dict[str, io.BytesIO] = {}


class FailingReader(io.BytesIO):
    def __init__(self, body: bytes, step: JsonObject) -> None:
        super().__init__(body)
        self._is_seekable: bool = step["isSeekable"]
        self._fails_once = step["failsOnce"]

    def seekable(self) -> bool:
        return self._is_seekable

    def read(self, size: int | None = -1, /) -> bytes:
        if self._fails_once and self.tell():
            self._fails_once = False
            raise OSError("the source failed")
        return super().read(size)


def wait_for_line() -> None:
    print(json.dumps({"isPaused": True}), flush=True)
    sys.stdin.readline()


def insert_pause(items: Iterable[Item], step: JsonObject) -> Iterator[Item]:
    """Pause after the first item, if step asks for that."""
    for index, item in enumerate(items):
        yield item
        if index == 0 and step["pauses"]:
            wait_for_line()


def put_key(client: quire.Client, steps: list[JsonObject], key: str) -> str:
    """Put key after steps, and return the error code."""

    def run_steps(transaction: quire.Transaction) -> None:
        for step in steps:
            run_step(client, transaction, step)
        transaction.put_object(key, b"")

    try:
        client.run_transaction(run_steps)
    except quire.QuireError as error:
        return error.code
    return ""


def close_at_next_line(client: quire.Client) -> None:
    sys.stdin.readline()
    client.close()


def run_read_step(snapshot: quire.Snapshot, step: JsonObject) -> list[str]:
    key = step["key"]
    match step["operation"]:
        case "get":
            result = snapshot.get_object(key)
            return [result.body.decode() if result else "absent"]
        case "stat":
            info = snapshot.stat_object(key)
            return [f"{info.size} {info.content_type} {info.metadata['note']}" if info else "absent"]
        case "list" if step["pauses"]:
            return [entry.key for page in insert_pause(snapshot.list_pages(key), step) for entry in page.entries]
        case "list":
            listing = snapshot.list_objects(key, recursive=step["recursive"])
            return [entry.key for entry in listing.entries] + listing.prefixes
        case "download":
            return [hashlib.sha256(b"".join(insert_pause(snapshot.stream_body(key), step))).hexdigest()]
        case "pause":
            wait_for_line()
            return []
        case _:
            raise RuntimeError("the transaction function failed")


def run_step(client: quire.Client, transaction: quire.Transaction, step: JsonObject) -> list[str]:
    key, value, recursive = step["key"], step["value"], step["recursive"]
    body = value.encode() * max(step["repeatCount"], 1)
    match step["operation"]:
        case "increment":
            result = transaction.get_object(key)
            transaction.put_object(key, b"%d" % (int(result.body) + 1 if result else 1))
        case "put":
            transaction.put_object(key, body, content_type="text/plain", metadata={"note": "é"})
        case "upload" if step["pauses"]:
            transaction.put_object(key, client.upload_body(insert_pause([body[:-1], body[-1:]], step)))
        case "upload" | "reupload":
            source, checkpoint_path = FailingReader(body, step), step.get("checkpointPath")

            def upload_source() -> quire.Upload:
                wrapper = iter(lambda: source.read(1000), b"")
                return client.upload_body(wrapper if step["isWrapped"] else source, checkpoint_path=checkpoint_path)

            if step["operation"] == "reupload":
                with contextlib.suppress(OSError):
                    upload_source()
            transaction.put_object(key, upload_source())
        case "drain":
            stream = streams_by_key.setdefault(key, io.BytesIO(body))
            transaction.put_object(key, client.upload_body(iter(stream.read, b"")))
        case "close":
            threading.Thread(target=close_at_next_line, args=[client]).start()
        case "delete":
            transaction.delete_object(key, recursive=recursive)
        case "move":
            transaction.move_object(key, value, recursive=recursive)
        case "copy":
            transaction.copy_object(key, value, recursive=recursive)
        case _:
            return run_read_step(transaction, step)
    return []


def run_command(client: quire.Client, command: JsonObject) -> JsonObject:
    values: list[str] = []
    version = int(command["version"])
    match command["operation"]:
        case "transact":

            def run_steps(transaction: quire.Transaction) -> None:
                values[:] = [value for step in command["steps"] for value in run_step(client, transaction, step)]

            key, retry_timeout = command["idempotencyKey"] or None, command.get("retryTimeoutMs", 60_000) / 1000
            result = client.run_transaction(run_steps, idempotency_key=key, retry_timeout=retry_timeout)
            return {"id": result.transaction_id, "version": str(result.version), "values": values}
        case "snapshot":
            snapshot = client.get_snapshot(version)
            values = [value for step in command["steps"] for value in run_read_step(snapshot, step)]
        case "concurrent":
            with ThreadPoolExecutor(command["count"]) as executor:
                keys = [f"{command['prefix']}{index}.txt" for index in range(command["count"])]
                values = list(executor.map(lambda key: put_key(client, command["steps"] or [], key), keys))
        case "resolve":
            return {"version": str(client.resolve_outcome(command["id"], version).version)}
        case "search":
            request = quire.SearchRequest(
                text=command["text"], scope=command["prefix"], min_version=version, limit=command["count"]
            )
            if command["contentType"]:
                request.filter.MergeFrom(
                    quire.SearchFilter(content_types=[command["contentType"]], metadata={"note": "é"})
                )
                request.order = quire.SearchOrder.SEARCH_ORDER_NEWEST_FIRST
            values = [hit.key for page in client.search_pages(request) for hit in page.hits]
        case "watch":
            events = itertools.islice(client.watch_prefix(command["prefix"], after=version), command["count"])
            values = [f"{event.version} {len(event.changes)}" for event in events]
    return {"values": values}


def serve_commands() -> None:
    client = None
    while line := sys.stdin.readline():
        command = json.loads(line)
        reply: JsonObject = {}
        try:
            if client:
                reply = run_command(client, command)
            else:
                client = quire.Client(
                    command["endpoints"],
                    token=command["token"],
                    ca_certificate=command.get("caCertificate"),
                    timeout=command["timeoutMs"] / 1000,
                    use_discovery=command["useDiscovery"],
                )
        except quire.QuireError as error:
            assert repr(error.code) in repr(error), f"{error!r} lacks the code {error.code}"
            reply = {"code": error.code, "message": error.message}
            reply |= {"id": error.transaction_id, "version": str(error.snapshot)}
        except ValueError as error:
            reply = {"code": "invalid_argument", "message": str(error)}
        except RuntimeError as error:
            reply = {"code": "function_error", "message": str(error)}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    serve_commands()
