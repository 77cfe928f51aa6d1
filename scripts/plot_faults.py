"""Plots the p99 of each second of `fenceline-bench --output` reports, and marks the worst one.

Usage: plot_faults.py OUTPUT.png REPORT.json...

Each report gets one panel, whose title is its file name. A vertical line marks `--fault-command`.
The figures are also printed.
"""

import json
import sys
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

COLUMN_COUNT = 3
SECOND_LIMIT_MS = 150
COUNTING_METHODS = ("healthy_replicas", "all_replicas")


def plot_report(axes: Axes, path: Path) -> None:
    report = json.loads(path.read_text())
    for method in reversed(COUNTING_METHODS):
        summary = report["availability"][method]
        (line,) = axes.plot(summary["p99_ms_by_second"], label=method.replace("_", " "))
        worst = (summary["worst_second"], summary["worst_second_p99_ms"])
        axes.plot(*worst, "o", color=line.get_color())
        side = "left" if method == "healthy_replicas" else "right"
        axes.annotate(f"  {worst[1]:.0f} ms  ", worst, color=line.get_color(), ha=side, va="bottom")
        print(
            f"{path.stem:28} {method:16} normal {summary['normal_p99_ms']:5.1f} ms,"
            f" worst 10 s {summary['worst_10s_p99_ms']:6.1f} ms"
            f" ({summary['worst_10s_ratio']:.2f}x),"
            f" worst second {worst[1]:6.1f} ms, retried {summary['retried']},"
            f" unanswered {summary['unanswered']}, wrong {report['answers']['wrong']}"
        )
    if "fault" in report:
        steady = next(phase for phase in report["phases"] if phase["name"] == "steady")
        axes.axvline(report["fault"]["start_seconds"] - steady["start_seconds"], color="0.6")
    axes.axhline(SECOND_LIMIT_MS, color="0.6", linestyle=":")
    axes.set(title=path.stem, xlabel="Time (s)", ylabel="p99 (ms)")
    axes.set_ylim(0, 1.15 * axes.get_ylim()[1])


def plot_reports(output_path: Path, report_paths: list[Path]) -> None:
    row_count = -(-len(report_paths) // COLUMN_COUNT)
    figure = Figure(figsize=(4 * COLUMN_COUNT, 2.4 * row_count), layout="constrained")
    for number, path in enumerate(report_paths, 1):
        plot_report(figure.add_subplot(row_count, COLUMN_COUNT, number), path)
    figure.axes[0].legend(loc="center left")
    figure.savefig(output_path, dpi=80)


if __name__ == "__main__":
    plot_reports(Path(sys.argv[1]), [Path(argument) for argument in sys.argv[2:]])
