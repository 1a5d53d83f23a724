#!/usr/bin/env bash
# Builds the Python package in .venv, lints it and runs its tests. Arguments are passed to pytest.
set -euo pipefail
cd "$(dirname "$0")"

python3 -m venv .venv
source .venv/bin/activate
pip install --quiet --disable-pip-version-check --requirement requirements-dev.txt

cargo fmt --check
cargo clippy --all-targets -- -D warnings
maturin develop
# The tests build these programs too, but a compiler beside them would use up their timeouts.
(cd tests && python -c 'import scripts; scripts.build_executable("tercet-build"); scripts.build_executable("tercet-cli")')

ruff format --check
ruff check
mypy
python -m mypy.stubtest --allowlist stubtest-allowlist.txt tercet._native
pytest "$@"
