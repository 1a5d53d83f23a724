#!/usr/bin/env python3
"""Writes the README's known issues from docs/known-issues.md. With --check, fails if they are outdated.

Also fails if an entry names a test that does not exist, or if no entry names a test that is expected to fail.
"""

import argparse
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
README = ROOT / "README.md"
SERIOUS_KINDS = ["lost data", "wrong answer", "security"]
EXPECTED_FAILURE = re.compile(r"(?:#\[should_panic|mark\.xfail).*?(?:\bfn|\bdef) (\w+)", re.DOTALL)


@dataclass(frozen=True)
class Entry:
    id: str
    title: str
    tests: list[str]
    kind: str | None
    workaround: str | None


def read_entries() -> Iterator[Entry]:
    text = (ROOT / "docs/known-issues.md").read_text(encoding="utf-8")
    for paragraph in text.split("\n\n"):
        if match := re.match(
            r"\*\*(K\d+)\. (.+?)\*\* (.*?)(?: Kind: (.+?)\. Workaround: (.+))?$", " ".join(paragraph.split())
        ):
            # Settings have fewer words than tests.
            tests = re.findall(r"`((?:[a-z0-9]+_){5,}[a-z0-9]+|test_\w+)`", match[3])
            yield Entry(match[1], match[2], tests, match[4], match[5])


def format_section(entries: list[Entry]) -> str:
    serious = [
        f"- **{kind.capitalize()} ({entry.id}).** {entry.title} Workaround: {entry.workaround}\n"
        for kind in SERIOUS_KINDS
        for entry in entries
        if entry.kind == kind
    ]
    others = [f"- {entry.id}. {entry.title}\n" for entry in entries if entry.kind is None]
    return (
        "## Known issues\n\n[docs/known-issues.md](docs/known-issues.md) has the details and the test of each.\n\n"
        + re.sub(r"\]\((?!http)", "](docs/", "".join(serious))
        + f"\n<details>\n<summary>{len(others)} crashes, hangs, failed operations and delays</summary>\n\n"
        + "".join(others)
        + "\n</details>\n\n"
    )


def find_errors(entries: list[Entry]) -> Iterator[str]:
    names = subprocess.check_output(["git", "ls-files", "crates/*.rs", "crates/*.py"], cwd=ROOT, text=True).splitlines()
    sources = [(ROOT / name).read_text(encoding="utf-8") for name in names]
    functions = {name for source in sources for name in re.findall(r"\b(?:fn|def) (\w+)", source)}
    text = (ROOT / "docs/known-issues.md").read_text(encoding="utf-8")
    for entry in entries:
        if entry.kind not in [None, *SERIOUS_KINDS]:
            yield f"{entry.id} has the kind {entry.kind!r}; expected one of {SERIOUS_KINDS}"
        yield from (f"{entry.id} names {test}, which does not exist" for test in entry.tests if test not in functions)
    for issue_id, count in Counter(entry.id for entry in entries).items():
        if count > 1:
            yield f"{issue_id} has {count} entries"
    for source in sources:
        for test in EXPECTED_FAILURE.findall(source):
            if f"`{test}`" not in text:
                yield f"{test} is expected to fail, but docs/known-issues.md does not name it"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    entries, readme = list(read_entries()), README.read_text(encoding="utf-8")
    expected = re.sub(
        r"^## Known issues\n.*?(?=^## )", lambda _: format_section(entries), readme, flags=re.DOTALL | re.MULTILINE
    )
    if not parser.parse_args().check:
        README.write_text(expected, encoding="utf-8")
    elif readme != expected:
        sys.exit("README.md is outdated; run scripts/list-known-issues.py")
    if errors := list(find_errors(entries)):
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
