#!/usr/bin/env python3
"""Plots latency against offered load from the `call-steps` and `handoff-steps` experiments. Needs matplotlib."""

import argparse
import json
import sys
from pathlib import Path
from typing import Any

from matplotlib import pyplot, ticker
from matplotlib.axes import Axes

# The length of a step in run-experiment.sh, and the mean `refs` of peak.toml.
STEP_SECONDS = 8
HANDOFFS_PER_JOB = 3.9
# Where an infinite quantile, which means failed operations, is drawn.
TIMEOUT_MS = 15_000


def read_steps(path: Path, quantity: str) -> list[dict[str, Any]]:
    """Returns the row of `quantity` for each step in the report at `path`."""
    rows = json.loads(path.read_text())["latencies"]
    return [row for row in rows if row["scope"].startswith("step[") and row["quantity"] == quantity]


def draw_panel(axes: Axes, path: Path, rates: list[float], marks: dict[str, float]) -> None:
    """Draws the quantiles of the report at `path` against `rates`, and a vertical line for each of `marks`."""
    for quantity, name, color in [("all_ready", "job ready", "#d55e00"), ("call", "call", "#1f7fc4")]:
        for quantile, style in [("p99", "o-"), ("p50", ".:")]:
            latencies = [min(row[f"{quantile}_ms"], TIMEOUT_MS) for row in read_steps(path, quantity)]
            axes.plot(rates, latencies, style, color=color, label=f"{name}, {quantile}")
    for label, rate in marks.items():
        axes.axvline(rate, color="gray", linestyle="--", linewidth=1)
        axes.text(rate, 0.98, f"{label} ", transform=axes.get_xaxis_transform(), ha="right", va="top", rotation=90)
    axes.set(yscale="log", xlim=(0, None))
    axes.xaxis.set_major_formatter(ticker.EngFormatter(sep=""))
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("call_report", type=Path, help="report.json of call-steps")
    parser.add_argument("handoff_report", type=Path, help="report.json of handoff-steps")
    arguments = parser.parse_args()

    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (left, right) = pyplot.subplots(1, 2, figsize=(10, 4), sharey=True, layout="constrained")
    call_rates = [row["count"] / STEP_SECONDS for row in read_steps(arguments.call_report, "call")]
    draw_panel(left, arguments.call_report, call_rates, {"peak": 250_000, "stretch": 1_000_000})
    left.set(xlabel="offered calls a second (at 40,000 handoffs a minute)", ylabel="latency (ms)")
    left.legend(loc="lower right", bbox_to_anchor=(0.94, 0))
    jobs = read_steps(arguments.handoff_report, "all_ready")
    handoff_rates = [row["count"] * HANDOFFS_PER_JOB * 60 / STEP_SECONDS for row in jobs]
    draw_panel(right, arguments.handoff_report, handoff_rates, {"peak": 40_000, "stretch": 400_000})
    right.set(xlabel="offered handoffs a minute (at 250,000 calls a second)")
    figure.savefig(sys.stdout.buffer, format="svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
