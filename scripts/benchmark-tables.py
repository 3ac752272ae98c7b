#!/usr/bin/env python3
"""Prints Markdown tables of where the time went, from the archives of the collect phase of benchmark-host.sh.

It extracts every *.tar.gz under the given directories into FIRST_DIRECTORY/hosts, where the logs and profiles then are.
"""

import json
import math
import re
import sys
import tarfile
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

INFINITE_LATENCY = sys.float_info.max
CPU_COLUMNS = ("user_ms", "kernel_ms", "iowait_ms", "steal_ms", "idle_ms")
ROLES = ("leader", "voter", "any", "gateway", "storage", "generator")
MAX_ELECTIONS_PER_EVENT = 2


@dataclass
class Host:
    name: str
    role: str
    directory: Path
    samples: list[dict[str, float]]

    def measure_usage(self, start_time: float, end_time: float) -> dict[str, float]:
        """Returns CPU and disk times in percent, and other counters per second. It is empty without two samples."""
        samples = [sample for sample in self.samples if start_time <= sample["time"] <= end_time]
        if len(samples) < 2:
            return {}
        increases = {name: samples[-1][name] - samples[0][name] for name in samples[0]}
        usage = {name: increase / increases["time"] for name, increase in increases.items()}
        usage |= {name: 100 * increases[name] / max(1, sum(increases[column] for column in CPU_COLUMNS)) for name in CPU_COLUMNS}
        return usage | {"disk_busy_ms": usage["disk_busy_ms"] / 10, "available_mib": min(sample["available_mib"] for sample in samples)}


def read_hosts(directories: Sequence[Path]) -> list[Host]:
    hosts_directory = directories[0] / "hosts"
    for directory in directories:
        for path in sorted(directory.rglob("*.tar.gz")):
            with tarfile.open(path) as archive:
                archive.extractall(hosts_directory, filter="data")
    hosts = []
    for path in sorted(hosts_directory.glob("*/role")):
        header, *rows = [line.split() for line in (path.parent / "samples").read_text().splitlines()] or [[]]
        samples = [dict(zip(header, map(float, row))) for row in rows if len(row) == len(header) and row != header]
        hosts.append(Host(path.parent.name, path.read_text().split()[0], path.parent, samples))
    return hosts


def read_json(path: Path) -> Any:
    """Returns an empty object for a missing or invalid file."""
    try:
        return json.loads(path.read_text())
    except (OSError, ValueError):
        return {}


def read_metrics(path: Path) -> dict[str, float]:
    pairs = [line.rpartition(" ") for line in path.read_text().splitlines()] if path.exists() else []
    return {name: float(value) for name, _, value in pairs}


def get_quantile(values: Iterable[float], quantile: float) -> float | None:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(quantile * len(ordered)) - 1)] if ordered else None


def format_values(*values: Any) -> str:
    def format_value(value: Any) -> str:
        if not isinstance(value, float):
            return "-" if value is None else f"{value:,}" if type(value) is int else str(value)
        return "inf" if value > INFINITE_LATENCY / 1e6 else f"{value:,.0f}" if abs(value) >= 10 else f"{value:.1f}" if abs(value) >= 1 else f"{value:.2f}"

    return ", ".join(map(format_value, values))


def format_spread(values: Sequence[float]) -> str:
    return format_values(*(get_quantile(values, quantile) for quantile in (0.5, 0.9, 1)))


def print_table(header: Sequence[str], rows: Sequence[Sequence[Any]]) -> None:
    if rows:
        print("\n".join(["| " + " | ".join(header) + " |", "|" + "---|" * len(header)] + ["| " + " | ".join(map(format_values, row)) + " |" for row in rows]) + "\n")


def print_machines(hosts: Sequence[Host], start_time: float, end_time: float, leader_host: str = "") -> None:
    rows = []
    for role in ROLES:
        usages = {host.name: usage for host in hosts
                  if role == ("leader" if host.name == leader_host else host.role) and (usage := host.measure_usage(start_time, end_time))}
        if usages:
            medians = [get_quantile((usage[name] for usage in usages.values()), 0.5) for name in (*CPU_COLUMNS, "disk_busy_ms", "sent_packets", "sent_kib", "tcp_retransmits")]
            most_stolen, least_idle = max(usages, key=lambda name: usages[name]["steal_ms"]), min(usages, key=lambda name: usages[name]["idle_ms"])
            rows.append([f"{role} ({len(usages)})", *medians, format_values(most_stolen, usages[most_stolen]["steal_ms"]),
                         format_values(least_idle, usages[least_idle]["idle_ms"]), min(usage["available_mib"] for usage in usages.values())])
    print_table(["The median machine, %", "Computing", "Kernel", "Waiting for its disk", "Withheld", "Idle", "Its disk is busy", "Packets/s sent", "KiB/s sent",
                 "Retransmits/s", "Most withheld", "Least idle", "Least free MiB"], rows)


def format_lag(report: Any, name: str) -> str:
    spreads = [second[name] for second in report["timeline"] if name in second]
    medians = [get_quantile((float(spread[key]) for spread in spreads), 0.5) for key in ("half_ms", "ninety_ms", "last_ms")]
    return f"{format_values(*medians)}; {len({spread['last_id'] for spread in spreads})} different ones were last in {len(spreads)} samples"


def print_summary(report: Any) -> None:
    floor, total = report.get("floor"), report["roles"].get("total", {})
    rows = [
        [f"Commits/s of {format_values(report['offered_per_second'])}; failed", f"{format_values(report['committed_per_second'])}; {report['failed_count']:,} {report.get('failed_by_code', '')}"],
        ["One transaction, ms: p50, p99", format_values(float(report["p50_ms"]), float(report["p99_ms"]))],
    ]
    if floor:
        rows += [["The floor before and after, ms: p50, p99", "; ".join(format_values(float(run["p50_ms"]), float(run["p99_ms"])) for run in floor["runs"])],
                 ["Times the floor: p50, p99", format_values(report["p50_ms"] / floor["p50_ms"], report["p99_ms"] / floor["p99_ms"])]]
    rows.append(["L in ms; spoiled; sustained; audit passed", "; ".join(map(format_values, (
        float(report["latency_limit_ms"]), floor and floor["spoiled"], report["sustained"], report["audit_ok"])))])
    for label, name in ("At the client, mean ms: queue, read, retry, commit; attempts", "mean_stages"), ("The same for the slowest 1%", "slowest_stages"):
        if stages := report[name]:
            rows.append([label, format_values(*(float(stages[key]) for key in ("queue_ms", "read_ms", "retry_ms", "commit_ms"))) + f"; {stages['attempts']:.2f}"])
    rows += [[f"`{name}`, ms: p50, p99; failed", f"{format_values(float(operation['p50_ms']), float(operation['p99_ms']))}; {operation['failed_count']:,} of {operation['failed_count'] + operation['succeeded_count']:,}"]
             for name, operation in sorted(report["operations"].items())]
    rows += [
        ["Apply lag by node, ms: half, 90%, last", format_lag(report, "apply_lag_by_node")],
        ["Text index lag by partition, ms: half, 90%, last", format_lag(report, "text_lag_by_partition")],
        ["Status, ms: half, 90%, last", format_spread([float(second["status_ms"]) for second in report["timeline"] if "status_ms" in second])],
        ["For each commit: packets, KB sent, KB on disk, server CPU µs", format_values(
            total.get("packets_per_commit"), total.get("bytes_per_commit", 0) / 1000, (report["disk_bytes_per_commit"] or 0) / 1000, report["server_cpu_us_per_commit"])],
    ]
    print_table(["", f"`{report['mix']}`, {report['duration_seconds']:.0f} s" + (", shared folders" if report["shared_folders"] else "")], rows)


def print_traces(report: Any, endpoints: dict[int, str], usages: dict[str, dict[str, float]]) -> None:
    if "slowest_trace" not in report:
        return
    typical, slowest = report["typical_trace"]["by_stage_ms"], report["slowest_trace"]["by_stage_ms"]
    print_table(["Traced stage, mean ms", "The middle half", "The slowest 1%"],
                [[name, float(typical.get(name, 0)), float(slowest.get(name, 0))] for name in sorted(typical | slowest, key=lambda name: -typical.get(name, 0))])
    entries = [(float(time), name, endpoints.get(int(node), node)) for name, times in (report["slowest_trace"]["by_node_ms"] or {}).items() for node, time in times.items()]
    print_table(["Node of the slowest 1%", "Stage", "Mean ms", "Its machine, %: withheld, idle, disk busy"],
                [[endpoint, name, time, format_values(*(usages.get(endpoint.rpartition(":")[0], {}).get(key) for key in ("steal_ms", "idle_ms", "disk_busy_ms")))]
                 for time, name, endpoint in sorted(entries, reverse=True)[:10]])


def print_server_stages(name: str, hosts: Sequence[Host], leader_host: str) -> None:
    means: dict[tuple[str, str], list[tuple[float, str, float]]] = defaultdict(list)
    memory: dict[str, list[float]] = defaultdict(list)
    for host in hosts:
        role = "leader" if host.name == leader_host else host.role
        for path in host.directory.glob(f"{name}.after.*.metrics"):
            after, before = read_metrics(path), read_metrics(path.with_name(path.name.replace(".after.", ".before.")))
            if "process_resident_memory_bytes" in after:
                memory[role].append(after["process_resident_memory_bytes"] / 2**20)
            # The counters of a restarted node have no common origin.
            if len(before) < 2 or before.get("process_start_time_seconds") != after.get("process_start_time_seconds"):
                continue
            for key in after:
                if match := re.fullmatch(r"quire_(\w+)_seconds_count(.*)", key):
                    sum_key, call_count = key.replace("_seconds_count", "_seconds_sum"), after[key] - before.get(key, 0)
                    if (call_rate := call_count / (after["time"] - before["time"])) >= 1:
                        stage = " ".join([match[1], *re.findall(r'"(.*?)"', match[2])])
                        means[role, stage].append((1000 * (after[sum_key] - before.get(sum_key, 0)) / call_count, host.name, call_rate))
    print_table(["Role", "Stage", "Calls/s", "Mean ms by node: half, 90%, last", "The last"],
                [[role, stage, sum(entry[2] for entry in entries), format_spread([entry[0] for entry in entries]), max(entries)[1]]
                 for (role, stage), entries in sorted(means.items(), key=lambda item: (ROLES.index(item[0][0]), item[0][1]))])
    print_table(["Role", "Resident MiB at the end: half, 90%, last"], [[role, format_spread(memory[role])] for role in ROLES if memory[role]])


def print_verdict(report: Any, hosts: Sequence[Host]) -> None:
    if not (verdict := report.get("verdict")):
        return
    event_seconds = sorted(verdict.get("event_seconds", []) + ([report["overload"]["start_second"], report["overload"]["end_second"]] if "overload" in report else []))
    if event_seconds or verdict.get("misses"):
        print_table(["Second", "Phase", "Offered/s", "Commits/s", "Required/s", "Failed/s", "Worst p99 ms", "Status ms", "Miss"],
                    [[interval["start_second"], interval["phase"], *(interval[key] if interval[key] is None else float(interval[key]) for key in (
                        "offered_per_second", "committed_per_second", "required_per_second", "failed_per_second", "p99_ms", "status_ms")), interval.get("miss", "")]
                     for interval in verdict["intervals"]])
    elections = sorted((datetime.fromisoformat(match[1]).timestamp() - report["start_time"], int(match[2]), host.name)
                       for host in hosts for path in host.directory.glob("elections") for match in re.finditer(r"(?m)^time=(\S+) .* term=(\d+)", path.read_text()))
    # An event's second is rounded, so an election in the second before it is its consequence.
    boundaries, misses = [0, *(second - 1 for second in event_seconds), report["duration_seconds"]], list(verdict.get("misses", []))
    for start, end in zip(boundaries, boundaries[1:]):
        if (election_count := sum(start <= second < end for second, _, _ in elections)) > MAX_ELECTIONS_PER_EVENT:
            misses.append(f"{election_count} elections from second {start} on")
    listed = [f"term {term} by {name} at {second:.1f} s" for second, term, name in elections if 0 <= second < report["duration_seconds"]]
    print(f"Events at seconds {event_seconds}. Elections won: {'; '.join(listed) or 'none'}. Verdict: {'; '.join(misses) or 'all targets met'}.\n")


def print_run(path: Path, hosts: Sequence[Host]) -> None:
    name, report = path.name.removesuffix(".report.json"), read_json(path)
    print(f"## {name}\n")
    if "timeline" not in report:
        print(f"No report: {report}\n")
        return
    endpoints = {node["id"]: node["endpoint"] for node in read_json(path.with_name(f"{name}.status.json")).get("nodes", [])}
    leaders = [second["leader"] for second in report["timeline"] if "leader" in second]
    leader_host = endpoints.get(max(set(leaders), key=leaders.count, default=0), "").rpartition(":")[0]
    start_time, end_time = report["start_time"], report["start_time"] + report["duration_seconds"]
    print_summary(report)
    print_traces(report, endpoints, {host.name: host.measure_usage(start_time, end_time) for host in hosts})
    print_machines(hosts, start_time, end_time, leader_host)
    print_server_stages(name, hosts, leader_host)
    print_verdict(report, hosts)


def print_phases(hosts: Sequence[Host]) -> None:
    parts: dict[str, list[tuple[Any, Path]]] = defaultdict(list)
    for path in (path for host in hosts for path in host.directory.glob("*.part.json")):
        parts[path.name.removesuffix(".part.json")].append((read_json(path), path))
    for name, results in sorted(parts.items()):
        first, path = results[0]
        if "written_count" in first:
            row = [f"Load of {first['object_count']:,} objects, by generator", format_spread([float(result["duration_seconds"]) for result, _ in results])]
        elif "half_seconds" in first:
            row = [f"Until {first['partition_count']} partitions had caught up; rebalanced after {format_values(first['rebalanced_seconds'])} s",
                   format_values(*(float(first[key]) for key in ("half_seconds", "ninety_seconds", "last_seconds")))]
        else:
            continue
        print(f"## {name}\n")
        print_table(["Phase", "Seconds: half, 90%, last"], [row])
        start_time, end_time = map(float, path.with_name(f"{name}.interval").read_text().split())
        print_machines(hosts, start_time, end_time)


def main() -> int:
    if len(sys.argv) < 2 or not (hosts := read_hosts([Path(argument) for argument in sys.argv[1:]])):
        print("usage: benchmark-tables.py DIRECTORY...; the directories must contain archives of the collect phase", file=sys.stderr)
        return 2
    print(f"{len(hosts)} machines.\n")
    print_phases(hosts)
    for path in sorted(path for host in hosts for path in host.directory.glob("*.report.json")):
        print_run(path, hosts)
    return 0


if __name__ == "__main__":
    sys.exit(main())
