#!/usr/bin/env python3
"""Draws docs/main-job.svg from the latency rows of the first table in docs/performance.md. Needs matplotlib."""

import re
from pathlib import Path

from matplotlib import pyplot, ticker

DOCS_DIRECTORY = Path(__file__).parent.parent / "docs"
COLORS = ["#d55e00", "#1f7fc4", "#666666"]


def read_table() -> list[list[str]]:
    """Returns the cells of the first table, by row."""
    paragraphs = (DOCS_DIRECTORY / "performance.md").read_text(encoding="utf-8").split("\n\n")
    table = next(paragraph for paragraph in paragraphs if paragraph.startswith("|"))
    return [[cell.strip() for cell in line.split("|")[1:-1]] for line in table.splitlines()]


def main() -> None:
    header, *rows = read_table()
    rows = [row for row in rows if row[0].endswith(", ms")]
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(9, 3.4), layout="constrained")
    for column_index, color in enumerate(COLORS, start=1):
        cells = [map(float, re.findall(r"[\d.]+", row[column_index].replace(",", ""))) for row in rows]
        medians, minimums, maximums = zip(*cells, strict=True)
        positions = [row_index + 0.22 * (column_index - 2) for row_index in range(len(rows))]
        axes.hlines(positions, minimums, maximums, color=color)
        axes.plot(medians, positions, "o", color=color, label=header[column_index])
    axes.set(xscale="log", xlabel="Milliseconds: median and range")
    axes.xaxis.set_major_formatter(ticker.StrMethodFormatter("{x:,g}"))
    axes.set_yticks(range(len(rows)), [row[0].removesuffix(", ms") for row in rows])
    axes.invert_yaxis()
    axes.grid(axis="x", which="both", alpha=0.2)
    axes.legend()
    figure.savefig(DOCS_DIRECTORY / "main-job.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
