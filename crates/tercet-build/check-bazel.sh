#!/usr/bin/env bash
# Builds Lua and a generated project with the `bazel` on the path: locally, on a cluster of 12 shards while each is taken
# over in turn, while one of them is lost for good, and from the cluster's cache. Fails unless all outputs are equal.
#
# Usage: check-bazel.sh [--faults] [ACTION_COUNT [LARGE_OUTPUT_MIB]]
# --faults kills workers, a shard and a scheduler, and restarts every shard in turn, for as long as the build runs.
# BAZEL_JOBS sets the number of concurrent actions (default: 64).
set -euo pipefail
cd "$(dirname "$0")"

has_faults=false
if [[ ${1-} == --faults ]]; then
    has_faults=true
    shift
fi
action_count=${1-200} large_mib=${2-16}
if [[ $# -gt 2 || ! $action_count$large_mib =~ ^[0-9]+$ ]]; then
    echo "usage: $0 [--faults] [ACTION_COUNT [LARGE_OUTPUT_MIB]]" >&2
    exit 2
fi
hash bazel
# conda-forge's Bazel has no Java runtime of its own, and needs the one that is installed with it.
bazel_java_home=$(dirname "$(command -v bazel)")/../lib/jvm
if [[ -x $bazel_java_home/bin/java ]]; then export JAVA_HOME=$bazel_java_home; fi

directory=$(mktemp --directory)
clean_up() {
    for pid in $(jobs -p | tac); do
        kill "$pid" && wait "$pid" || true
    done
    if cd "$directory/workspace"; then run_bazel clean --expunge 2>/dev/null || true; fi
    rm -rf "$directory"
}
trap clean_up EXIT

fail_with_log() {
    cat "$1" >&2
    exit 1
}

run_bazel() {
    bazel --ignore_all_rc_files "$1" --noenable_bzlmod --repository_disable_download "${@:2}"
}

# build_project NAME ARGUMENT...: builds from scratch, and writes NAME.log and the outputs' digests in NAME.sums.
build_project() {
    local log=$directory/$1.log
    : >"$directory/starts"
    run_bazel clean 2>"$log" || fail_with_log "$log"
    run_bazel build --define "start_log=$directory/starts" --host_platform=//:host --platforms=//:host --jobs="${BAZEL_JOBS-64}" \
        --define "action_count=$action_count" --define "large_mib=$large_mib" "${@:2}" 2>"$log" || fail_with_log "$log"
    (cd bazel-bin && find . -regextype egrep -regex './(lua|large|checksums|tree/.*)' -type f | sort |
        xargs sha256sum) >"$directory/$1.sums"
    echo "$1: $(sed -n 's/^INFO: \(Elapsed time: [^,]*\|.* processes: .*\).*/\1/p' "$log" | xargs)"
}

# check_remote_build NAME RUNNERS TARGET...: builds on the cluster, and expects Bazel to report RUNNERS for its actions.
check_remote_build() {
    build_project "$1" --remote_executor="$gateway" --spawn_strategy=remote --noremote_local_fallback "${@:3}"
    if grep --invert-match --line-regexp --fixed-strings --file "$directory/local.sums" "$directory/$1.sums"; then
        echo "These outputs differ from the local ones." >&2
        exit 1
    fi
    sed 's/[0-9]* internal, //; s/, [0-9]* internal//' "$directory/$1.log" | grep -Eq "processes: [0-9]+ $2\.$" ||
        fail_with_log "$directory/$1.log"
}

# check_all_outputs NAME: expects that build to have every output.
check_all_outputs() {
    diff "$directory/local.sums" "$directory/$1.sums"
    [[ $(bazel-bin/lua 'print(6 * 7)') == 42 ]]
}

check_single_starts() {
    [[ -s $directory/starts ]]
    if sort "$directory/starts" | uniq --repeated | grep .; then
        echo "The actions of these outputs ran twice." >&2
        exit 1
    fi
}

wait_for_first_start() {
    until [[ -s $directory/starts ]]; do sleep 0.02; done
}

# The build ends only after the first round, however fast the machine is.
take_over_shards() {
    local status=0
    wait_for_first_start
    "$program" restart "$directory/cluster" shard || status=$?
    rm "$directory/starts.blocked"
    ((status == 0)) && "$program" restart "$directory/cluster" shard
}

# A file in place of its directory makes every restart of the shard fail.
lose_shard() {
    local shard=$directory/cluster/shard-0 pid
    pid=$(<"$shard/node.pid")
    wait_for_first_start
    kill -s STOP "$pid"
    rm -r "$shard"
    touch "$shard"
    kill -s KILL "$pid"
}

# The cluster restarts each process that ends.
inject_faults() {
    while true; do
        for fault in KILL:worker-{0,1} KILL:shard-0 KILL:scheduler-0 TERM:shard-{0,1,2}; do
            sleep 1
            local pid_file=$directory/cluster/${fault#*:}/node.pid pid
            pid=$(<"$pid_file")
            kill -s "${fault%:*}" "$pid"
            while [[ $(<"$pid_file") == "$pid" ]]; do sleep 0.1; done
        done
    done
}

program=$(cargo build --quiet --release --locked --features gateway --message-format json-render-diagnostics |
    sed -n 's/.*"executable":"\([^"]*\)".*/\1/p')
lua_package=$(cargo metadata --quiet --locked --format-version 1 | sed 's|.*"\([^"]*/lua-src[^"/]*\)/Cargo.toml".*|\1|')
cp -r bazel "$directory/workspace"
cp -r "$lua_package"/lua-5.4.* "$directory/workspace/sources"
cd "$directory/workspace"
build_project local --spawn_strategy=local //:generated //:lua
shard_count=12
if $has_faults; then shard_count=3; fi

"$program" cluster "$directory/cluster" --shards "$shard_count" --listen 127.0.0.1:0 &>"$directory/cluster.log" &
until gateway=$(grep -so 'grpc://.*' "$directory/cluster.log"); do
    kill -0 $! || fail_with_log "$directory/cluster.log"
    sleep 0.1
done
if $has_faults; then
    inject_faults &
    # Bazel can repeat an action that has finished, and then finds it in the cache.
    check_remote_build faults '(remote cache hit, [0-9]+ )?remote' //:generated //:lua
    check_all_outputs faults
    echo "restarts: $(grep -c '^restarting' "$directory/cluster.log")"
else
    : >"$directory/starts"
    touch "$directory/starts.blocked"
    take_over_shards >"$directory/restarts" &
    check_remote_build takeovers remote //:generated
    takeover_count=$(wc -l <"$directory/restarts")
    wait $!
    check_single_starts
    echo "takeovers during that build: $takeover_count"
    ((takeover_count >= shard_count))

    : >"$directory/starts"
    lose_shard &
    check_remote_build loss 'remote cache hit, [0-9]+ remote' //:generated //:lua
    wait $!
    check_all_outputs loss
    # Each result and each output must still be read.
    check_remote_build cached 'remote cache hit' //:generated //:lua
    check_all_outputs cached
fi
echo "The outputs are equal."
