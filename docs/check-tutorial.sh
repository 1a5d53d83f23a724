#!/usr/bin/env bash
# Follows tutorial.md in a temporary directory, against the committed state of this repository.
# With --packaged, it uses the output of `cargo package` instead of the git URL.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
export TERCET_GIT="file://$repository" CARGO_TARGET_DIR="$repository/target/tutorial"

# Prints the contents of the code blocks in language $1, of the page $2 or else the tutorial.
extract_blocks() {
    awk -v fence="\`\`\`$1" '/^```/ { selected = ($0 == fence); next } selected' "$repository/docs/${2:-tutorial.md}"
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

# Unpacks the packaged crates here, and makes Cargo use them as if they were published.
unpack_crates() {
    local name names=(tercet tercet-check tercet-macros tercet-proto)
    cargo package --manifest-path "$repository/Cargo.toml" --target-dir . --no-verify "${names[@]/#/--package=}"
    mkdir .cargo "${names[@]}"
    for name in "${names[@]}"; do
        tar --extract --file package/"$name"-[0-9]*.crate --directory "$name" --strip-components 1
    done
    for name in tercet-macros tercet-proto; do
        echo "patch.crates-io.$name.path = '$name'"
    done > .cargo/config.toml
}

directory=$(mktemp --directory)
trap 'jobs -p | xargs --no-run-if-empty kill; rm -rf "$directory"' EXIT
cd "$directory"

commands=$(extract_blocks sh)
case ${1:-} in
    "") ;;
    --packaged) unpack_crates; commands=${commands/'--git "$TERCET_GIT"'/--path ../tercet} ;;
    *) echo "unknown option \"$1\"; expected --packaged" >&2; exit 2 ;;
esac
eval "$commands"
extract_blocks rust | awk '/^\/\/ src\// { path = $2 } { print > path }'
cargo build

for program in shard worker; do
    "$CARGO_TARGET_DIR/debug/$program" >> "$program.log" &
    wait_for_line "$program.log" "$program is ready"
done
"$CARGO_TARGET_DIR/debug/scheduler"
wait_for_line worker.log "$(extract_blocks text)"
cat worker.log 7.artifact

start_persistent_shard() {
    "$CARGO_TARGET_DIR/debug/persistent_shard" > "$1" &
    wait_for_line "$1" "persistent_shard is ready"
}

rm 7.artifact
: > worker.log
start_persistent_shard first.log
"$CARGO_TARGET_DIR/debug/scheduler"
kill -KILL "$(cat shard.pid)"
wait "$(cat shard.pid)" || true
test ! -e 7.artifact
start_persistent_shard second.log
wait_for_line worker.log "$(extract_blocks text)"
cat worker.log 7.artifact

rm 7.artifact
: > worker.log
predecessor=$(cat shard.pid)
"$CARGO_TARGET_DIR/debug/scheduler"
start_persistent_shard third.log
wait_for_line second.log "handed over: true"
wait "$predecessor"
wait_for_line worker.log "$(extract_blocks text)"
cat worker.log 7.artifact

# The unit of operations.md must load without a warning.
if command -v systemd-analyze > /dev/null; then
    extract_blocks ini operations.md | sed "s|^ExecStart=.*|ExecStart=$CARGO_TARGET_DIR/debug/persistent_shard|" > shard.service
    if ! systemd-analyze verify "$PWD/shard.service" 2> unit.log || grep --quiet shard.service unit.log; then
        cat unit.log >&2
        exit 1
    fi
else
    echo "systemd-analyze is missing, so the unit of operations.md is not checked" >&2
fi
