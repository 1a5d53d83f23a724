"""Draws plots from the output files of tercet-bench. Needs matplotlib."""

import argparse
import json
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from matplotlib.figure import Figure

# Maps (scenario, system, metric) to one value for each run.
Results = dict[tuple[str, str, str], list[float]]

PEERS = ["tarpc", "capnp", "tonic", "quinn", "s2n_dc"]
COLORS = {"tercet": "#0b62a4", **dict.fromkeys(PEERS, "#8c8c8c"), "floor": "#d0d0d0"}
# The scenario `handoff` and the results of earlier releases lack these.
OPTIONAL = {"quinn", "s2n_dc"}
COMPARISONS = [
    ("stampede", "p99_ms", "Stampede: p99, ms"),
    ("handoff", "p99_ms", "Handoff at a 20 ms round trip: p99, ms"),
    ("latency", "p50_ms", "One call at a time: p50, ms"),
    ("fan_in", "cpu_us_per_op", "Fan-in: host CPU per call, µs"),
    ("pipelined", "cpu_us_per_op", "Pipelined: host CPU per call, µs"),
    ("bulk", "gb_per_cpu_s", "Upload: GB/s per core (higher is better)"),
]
SCALING_LOADS = [
    ("fan_in", "ops_per_s", "Fan-in"),
    ("pipelined", "ops_per_s", "Pipelined"),
    ("bulk", "gb_per_s", "Upload"),
]
CORE_COUNTS = [1, 2, 4, 8]


def summarize_samples(samples: list[list[float]]) -> tuple[list[float], list[list[float]]]:
    """Returns each sample's median, and its distances to the minimum and the maximum."""
    below = [median(values) - min(values) for values in samples]
    above = [max(values) - median(values) for values in samples]
    return [median(values) for values in samples], [below, above]


def draw_comparison(results: Results) -> Figure:
    """Draws one bar chart of all systems for each scenario."""
    figure, grid = plt.subplots(2, 3, figsize=(11, 5.6), layout="constrained")
    for axes, (scenario, metric, title) in zip(grid.flat, COMPARISONS, strict=True):
        systems = [system for system in COLORS if system not in OPTIONAL or (scenario, system, metric) in results]
        medians, ranges = summarize_samples([results[scenario, system, metric] for system in systems])
        bars = axes.barh(systems, medians, xerr=ranges, color=[COLORS[name] for name in systems], error_kw={"lw": 0.8})
        axes.bar_label(bars, fmt=lambda value: f"{float(f'{value:.3g}'):g}", padding=3)
        axes.margins(x=0.18)
        axes.invert_yaxis()
        axes.set_title(title)
    return figure


def draw_scaling(results: Results) -> Figure:
    """Draws throughput, relative to one core, against the host's core count."""
    figure, grid = plt.subplots(1, 3, figsize=(11, 2.8), layout="constrained", sharey=True)
    for axes, (load, metric, title) in zip(grid, SCALING_LOADS, strict=True):
        one_core = results["cores", "tercet", f"{load}_1_{metric}"]
        for suffix, label in [("", "one node"), ("_partitioned", "one node per core")]:
            samples = [results["cores", "tercet", f"{load}_{count}{suffix}_{metric}"] for count in CORE_COUNTS[1:]]
            ratios = [[value / median(one_core) for value in values] for values in [one_core, *samples]]
            medians, ranges = summarize_samples(ratios)
            axes.errorbar(CORE_COUNTS, medians, yerr=ranges, marker="o", markersize=4, label=label)
        axes.set(title=title, xlabel="Host cores", xticks=CORE_COUNTS)
    grid[0].set_ylabel("Throughput relative to one core")
    grid[0].legend(frameon=False)
    return figure


def main() -> None:
    """Writes comparison.svg and cores.svg."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path, help="output files of the six default scenarios and cores")
    parser.add_argument("--output", type=Path, required=True, help="directory for the SVG files")
    arguments = parser.parse_args()
    plt.rc("font", size=9)
    plt.rc("svg", fonttype="none", hashsalt="tercet")
    plt.rc("axes.spines", top=False, right=False)
    try:
        rows = [row for path in arguments.results for row in json.loads(path.read_bytes())]
        results = {(row["scenario"], row["system"], row["metric"]): row["values"] for row in rows}
        figures = {"comparison.svg": draw_comparison(results), "cores.svg": draw_scaling(results)}
    except (OSError, ValueError) as error:
        parser.error(f"cannot read the results: {error}")
    except KeyError as error:
        parser.error(f"the results have no entry {error}")
    arguments.output.mkdir(parents=True, exist_ok=True)
    for name, figure in figures.items():
        figure.savefig(arguments.output / name, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
