"""Derives each target's figure from a report of `fenceline-bench`; see docs/benchmarking.md."""

import math
from typing import Any, NamedTuple

type Report = dict[str, Any]


class Figure(NamedTuple):
    target: str
    description: str
    value: float
    limit: float
    is_minimum: bool = False

    def format_row(self) -> str:
        is_met = self.value >= self.limit if self.is_minimum else self.value <= self.limit
        verdict = "met" if is_met else "MISSED"
        bound = f"{'>=' if self.is_minimum else '<='} {self.limit:<7g}"
        value = f"{self.value:.0f}" if self.value >= 100 else f"{self.value:.3g}"
        return f"{self.target:15}{self.description:56}{value:>9} {bound}{verdict}"


def list_workload_figures(report: Report, warm_up_query_count: int) -> list[Figure]:
    """These show whether a run carried the whole workload, with right answers."""
    answers = report["answers"]
    figures = [Figure("Answers", "Wrong or stale", answers["wrong"], 0)]
    figures.append(Figure("Answers", "Failed with an error", answers["failed"], 0))
    delay_ms = max(phase["client_start_delay"]["p99_ms"] for phase in report["phases"][1:])
    figures.append(
        Figure("Client", "p99 of its own delay, which is part of each wait, ms", delay_ms, 5)
    )
    if "corrections" not in report:
        return figures
    warm_up, *_, last_phase = report["phases"]
    end_seconds = last_phase["start_seconds"] + last_phase["seconds"]
    timely_job_count = sum(
        job["start_seconds"] + job["staging_seconds"] + job["seconds"] <= end_seconds
        for job in report["jobs"]
    )
    corrections = report["corrections"]
    omitted_count = corrections["scheduled"] - corrections["committed"]["count"]
    rows = (
        ("Warm-up queries omitted", max(warm_up_query_count - warm_up["queries"], 0), 0),
        ("Jobs not completed under load", 2 - timely_job_count, 0),
        ("Exports not completed", sum(not item["complete"] for item in report["exports"]), 0),
        ("Corrections omitted, %", 100 * omitted_count / max(corrections["scheduled"], 1), 1),
    )
    return figures + [Figure("Workload", *row) for row in rows]


def make_fault_figure(report: Report) -> Figure:
    has_fault = "fault" in report and report["fault"]["lookups"]["count"] > 0
    return Figure("Workload", "Faults that did not occur under load", int(not has_fault), 0)


def list_fault_figures(report: Report) -> list[Figure]:
    healthy = report["availability"]["healthy_replicas"]
    clients = report["availability"]["all_replicas"]
    rows = (
        ("Healthy replicas: lookups refused once", healthy["retried"], 0),
        # Any of these might have been refused. The next row counts each as a query timeout.
        ("Healthy replicas: attempts canceled before sending", healthy["canceled"], 0),
        ("Healthy replicas: p99 of the worst second, ms", healthy["worst_second_p99_ms"], 100),
        ("All clients: p99 of the worst 10 s, ms", clients["worst_10s_p99_ms"], 75),
        ("All clients: p99 of the worst second, ms", clients["worst_second_p99_ms"], 250),
    )
    return [*(Figure("T5", *row) for row in rows), make_fault_figure(report)]


def list_healthy_figures(report: Report) -> list[Figure]:
    clients = report["availability"]["all_replicas"]
    refused_percent = 100 * clients["retried"] / max(clients["lookups"], 1)
    figures = [
        Figure("T1", "p99 of the worst minute, ms", clients["worst_minute_p99_ms"], 45),
        Figure("T1", "p99 of the worst second, ms", clients["worst_second_p99_ms"], 75),
        Figure("T1", "p99.9 of the worst minute, ms", clients["worst_minute_p999_ms"], 150),
        Figure("T1", "Lookups refused once, %", refused_percent, 0.01),
    ]
    read_count = report["phases"][1]["demand_reads_per_answer"]
    read_limit = 0.082 if "corrections" in report else 0.055
    return [*figures, Figure("T3", "Reads on demand for each base query", read_count, read_limit)]


def find_phase(report: Report, name: str) -> Report:
    phase: Report = next(phase for phase in report["phases"] if phase["name"] == name)
    return phase


def compute_ratio(value: float, control_value: float) -> float:
    """Returns NaN, which meets no target, if the control has nothing to compare with."""
    return value / control_value if control_value > 0 else math.nan


def compute_added_read_rate(report: Report) -> float:
    """Returns the disturbance's reads on demand per second, less those that the portal needs."""
    control, phase = find_phase(report, "control"), find_phase(report, "disturbance")
    answer_count = phase["queries"] - phase["refused"] - phase["failed"]
    added_reads_per_answer = phase["demand_reads_per_answer"] - control["demand_reads_per_answer"]
    return float(added_reads_per_answer * answer_count / phase["seconds"])


def compute_recovery_seconds(disturbance: Report) -> float:
    """Returns the time from the disturbance's end until each second's p99 stays normal.

    That is at most twice the control's, or below the delay of a resend.
    """
    portal = disturbance["portal"]
    normal_p99_ms = max(2 * portal["control"]["p99_ms"], 50)
    p99s = portal["all_replicas"]["p99_ms_by_second"]
    end = max((index + 1 for index, p99 in enumerate(p99s) if p99 > normal_p99_ms), default=0)
    return math.inf if end == len(p99s) else float(max(end - disturbance["end_second"], 0))


def list_disturbance_figures(report: Report, name: str) -> list[Figure]:
    """`name` is an argument of `--disturbance`."""
    disturbance = report["disturbance"]
    portal = disturbance["portal"]
    clients = portal["all_replicas"]
    control, phase = find_phase(report, "control"), find_phase(report, "disturbance")

    def make_ratio_figure(limit: float) -> Figure:
        description = f"Worst 10 s, to the control's p99 of {portal['control']['p99_ms']:.1f} ms"
        return Figure(name, description, clients["worst_10s_ratio"] or math.nan, limit)

    worst_10s = Figure(name, "p99 of the worst 10 s, ms", clients["worst_10s_p99_ms"], 75)
    refused = Figure(name, "Lookups refused once", clients["retried"], 0)
    throttled = Figure(name, "Responses 503 of the store", phase["throttled"], 0)
    match name:
        case "noisy-user":
            description = "Reads on demand of the other users, per second"
            rate = compute_added_read_rate(report)
            progress = Figure(name, description, rate, 500 * report["scale"], is_minimum=True)
            return [make_ratio_figure(1.4), refused, progress]
        case "bulk-load":
            return [make_ratio_figure(1.4), refused, throttled]
        case "slow-replica":
            return [make_ratio_figure(1.2)]
        case "half-cut-zone":
            count = portal["healthy_replicas"]["retried"]
            return [
                worst_10s,
                Figure(name, "Healthy zones: lookups refused once", count, 0),
                throttled,
            ]
        case "store-outage":
            resident, misses = (
                disturbance[key]["after_detection"] for key in ("resident", "misses")
            )
            figures = [
                Figure(name, "After 2 s: p99 of resident lookups, ms", resident["p99_ms"], 10),
                Figure(
                    name, "After 2 s: resident lookups without an answer", resident["unanswered"], 0
                ),
            ]
            if report["stock_client"]:  # The other client retries a miss until its timeout.
                figures.append(
                    Figure(
                        name, "After 2 s: p99 of misses, to their error, ms", misses["p99_ms"], 50
                    )
                )
            return figures
        case "overload":
            capacity = disturbance["capacity"]
            share = compute_ratio(portal["disturbance"]["timely_answers_per_second"], capacity)
            description = f"Answered within 250 ms, % of the capacity of {capacity:.0f}/s"
            return [
                Figure(name, description, 100 * share, 90, is_minimum=True),
                Figure(
                    name,
                    "Seconds until the p99 is normal",
                    compute_recovery_seconds(disturbance),
                    5,
                ),
            ]
        case "dashboard" | "unused-indexes":
            before, after = (
                disturbance["plan"][key]["second_copy_bytes"] for key in ("before", "after")
            )
            reads = compute_ratio(
                phase["demand_reads_per_answer"], control["demand_reads_per_answer"]
            )
            return [
                Figure(
                    name,
                    "Second copies that stay, % of their bytes",
                    100 * compute_ratio(after, before),
                    95,
                    is_minimum=True,
                ),
                Figure(name, "Reads on demand for each query, to the control", reads, 1.05),
                refused,
            ]
    return [
        worst_10s,
        Figure(name, "p99 of the worst second, ms", clients["worst_second_p99_ms"], 250),
        Figure(name, "Failed reads", clients["unanswered"], 0),
        make_fault_figure(report),
    ]
