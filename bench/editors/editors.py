"""Runs the workload of its argument in threads of one client, and prints their results. See main.go."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import quire

workload = json.loads(sys.argv[1])


def edit_folder(transaction: quire.Transaction) -> None:
    manifest = transaction.list_objects(workload["folder"]).entries[-1]
    transaction.put_object(manifest.key, b"manifest", metadata={"count": str(int(manifest.metadata["count"]) + 1)})


def run_editor(client: quire.Client) -> dict[str, object]:
    attempt_count, latencies_ms = 0, []
    while not attempt_count or 1000 * time.time() < workload["endTimeMs"]:
        start_time = time.monotonic()
        attempt_count += client.run_transaction(edit_folder).attempt_count
        latencies_ms.append(1000 * (time.monotonic() - start_time))
    return {"attemptCount": attempt_count, "latenciesMs": latencies_ms}


with quire.Client([workload["endpoint"]]) as shared_client, ThreadPoolExecutor(workload["editorCount"]) as executor:
    time.sleep(max(workload["startTimeMs"] / 1000 - time.time(), 0))
    print(json.dumps(list(executor.map(run_editor, [shared_client] * workload["editorCount"]))))
