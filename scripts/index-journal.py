#!/usr/bin/env python3
"""Writes journal/README.md from the journal's entries. With --check, fails if it is outdated or a link is broken."""

import argparse
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JOURNAL = ROOT / "journal"
INDEX = JOURNAL / "README.md"
INTRODUCTION = """\
# Journal

Figures are those of an entry's time; [docs/performance.md](../docs/performance.md) has the current ones, and
[docs/known-issues.md](../docs/known-issues.md) the open bugs. `scripts/index-journal.py` generates this page.

| Directory | An entry has | It starts with |
|---|---|---|
| [`decisions/AREA/`](#decisions) | A problem, every option that was tried with its numbers, and the choice | A title, and a paragraph `**Conclusion.** ...` |
| [`measurements/`](#measurements) | A run, its hardware, and where its time went | The same |
| [`bugs/AREA/`](#bugs) | A symptom, its cause, the fix and the test | A title that states the symptom |

The third bug in one mechanism needs a decision entry before another fix.
"""


def format_link(entry: Path) -> str:
    return f"[{entry.stem}]({entry.relative_to(JOURNAL)})"


def read_summary(entry: Path) -> str:
    """Returns the title of a bug, or the conclusion of another entry."""
    is_bug = entry.is_relative_to(JOURNAL / "bugs")
    pattern = r"\A# ([^\n]+)" if is_bug else r"^\*\*Conclusion\.\*\*\s(.+?)(?:\n\n|\Z)"
    match = re.search(pattern, entry.read_text(encoding="utf-8"), re.DOTALL | re.MULTILINE)
    if match is None:
        sys.exit(f"{entry.relative_to(ROOT)} has no {'title' if is_bug else '**Conclusion.** paragraph'}")
    # A link in the summary is relative to its entry, so only its text is kept.
    return " ".join(re.sub(r"\[([^]]*)\]\([^)]*\)", r"\1", match[1]).split()).replace("|", "\\|")


def format_table(directory: Path, summary_heading: str) -> str:
    rows = [f"| {format_link(entry)} | {read_summary(entry)} |\n" for entry in sorted(directory.glob("*.md"))]
    return f"| Entry | {summary_heading} |\n|---|---|\n" + "".join(rows)


def format_areas(directory: Path, summary_heading: str) -> str:
    areas = sorted(directory.iterdir())
    return "\n".join(f"### {area.name}\n\n{format_table(area, summary_heading)}" for area in areas)


def format_index() -> str:
    return (
        f"{INTRODUCTION}\n## Decisions\n\n{format_areas(JOURNAL / 'decisions', 'Conclusion')}"
        f"\n## Measurements\n\n{format_table(JOURNAL / 'measurements', 'Conclusion')}"
        f"\n## Bugs\n\n{format_areas(JOURNAL / 'bugs', 'Symptom')}"
    )


def find_broken_links() -> Iterator[str]:
    """Checks the relative links of Markdown files, and the journal entries that any source file names."""
    command = ["git", "ls-files", "*.md", "*.rs", "*.py", "*.toml"]
    for name in subprocess.check_output(command, cwd=ROOT, text=True).splitlines():
        path = ROOT / name
        text = path.read_text(encoding="utf-8")
        targets = [ROOT / target for target in re.findall(r"\bjournal/[a-z0-9_./-]+\.md", text)]
        if path.suffix == ".md":
            targets += [path.parent / target for target in re.findall(r"\]\(([\w./-]+)[#)]", text)]
        yield from (f"{name} names {target}, which does not exist" for target in targets if not target.exists())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    index = format_index()
    if not parser.parse_args().check:
        INDEX.write_text(index, encoding="utf-8")
    elif INDEX.read_text(encoding="utf-8") != index:
        sys.exit("journal/README.md is outdated; run scripts/index-journal.py")
    errors = list(find_broken_links())
    errors += [f"{entry} is not in the index" for entry in JOURNAL.glob("*/**/*.md") if format_link(entry) not in index]
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
