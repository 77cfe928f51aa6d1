"""Plots the per-second lookup latency of a `fenceline-bench --output` report.

Usage: plot_latency.py REPORT.json OUTPUT.png
"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure


def plot_report(report_path: Path, output_path: Path) -> None:
    report = json.loads(report_path.read_text())
    phases = {phase["name"]: phase for phase in report["phases"]}
    start = phases["steady"]["start_seconds"]
    series = [point for point in report["latency_series"][:-1] if point["second"] >= start]
    figure = Figure(figsize=(8, 3.2), layout="constrained")
    axes = figure.subplots()
    for percentile in ("p99", "p50"):
        axes.plot(
            [point["second"] - start for point in series],
            [point["lookups"][f"{percentile}_ms"] for point in series],
            label=percentile,
        )
    job_start = phases["job"]["start_seconds"] - start
    axes.axvspan(
        job_start, job_start + phases["job"]["seconds"], color="0.9", label="partition job"
    )
    axes.set(xlabel="Time (s)", ylabel="Client wait (ms)", yscale="log")
    axes.legend(loc="upper right")
    figure.savefig(output_path, dpi=110)


if __name__ == "__main__":
    plot_report(Path(sys.argv[1]), Path(sys.argv[2]))
