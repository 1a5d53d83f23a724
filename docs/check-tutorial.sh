#!/usr/bin/env bash
# Follows tutorial.md in a temporary directory, against the committed state of this repository.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
export TERCET_GIT="file://$repository" CARGO_TARGET_DIR="$repository/target/tutorial"

# Prints the contents of the tutorial's code blocks in language $1.
extract_blocks() {
    awk -v fence="\`\`\`$1" '/^```/ { selected = ($0 == fence); next } selected' "$repository/docs/tutorial.md"
}

# Waits up to 20 s until file $1 contains the line $2.
wait_for_line() {
    for _ in $(seq 200); do
        if grep --quiet --no-messages --line-regexp --fixed-strings "$2" "$1"; then return; fi
        sleep 0.1
    done
    echo "expected \"$2\" in $1, which contains: $(cat "$1")" >&2
    return 1
}

directory=$(mktemp --directory)
trap 'jobs -p | xargs --no-run-if-empty kill; rm -rf "$directory"' EXIT
cd "$directory"

eval "$(extract_blocks sh)"
extract_blocks rust | awk '/^\/\/ src\// { path = $2 } { print > path }'
cargo build

for program in shard worker; do
    "$CARGO_TARGET_DIR/debug/$program" > "$program.log" &
    wait_for_line "$program.log" "$program is ready"
done
"$CARGO_TARGET_DIR/debug/scheduler"
wait_for_line worker.log "$(extract_blocks text)"
cat worker.log 7.artifact
