#!/usr/bin/env bash
# Runs one of the variants of a workload that are listed below. Further arguments, such as `--output DIR`, go to `tercet-grid run`.
# The `fleet-` commands run a list of workloads on many machines; docs/fleet.md describes them.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
grid=${TERCET_GRID:-$root/target/release/tercet-grid}
scale=scale.one_machine
experiment=${1:?usage: run-experiment.sh EXPERIMENT --output DIR [ARGUMENT]...}
shift
extra_arguments=("$@")

# run_workload WORKLOAD [KEY=VALUE]...
run_workload() {
    local workload=$1
    shift
    exec "$grid" run "$root/workloads/$workload.toml" \
        "${@/#/--set=}" "${extra_arguments[@]}"
}

# run_steps KEY FACTOR...: the peak workload with one 8 s step for each factor of a base rate.
run_steps() {
    local key=$1 at_s=0 steps=""
    shift
    for factor in "$@"; do
        steps+="{at_s=$at_s, $key=$factor},"
        at_s=$((at_s + 8))
    done
    run_workload peak warmup_s=10 "duration_s=$at_s" 'probe=[]' 'pass={}' "step=[$steps]"
}

# run_death TARGET: the peak workload, in which one node of TARGET is killed and restarts 5 s later.
run_death() {
    run_workload peak duration_s=20 'probe=[]' 'pass={}' \
        "fault=[{at_s=2, kind=\"kill_restart\", target=\"$1\", share=0.001, length_s=5}]"
}

# run_giver_fault FAULTS: a grid of 244 nodes, with long-lived objects only, under faults of the schedulers.
run_giver_fault() {
    run_workload smoke $scale.workers=200 $scale.shards=40 $scale.schedulers=4 $scale.handoffs_per_min=6000 \
        jobs.fresh_object_share=0 duration_s=18 drain_s=20 'pass={}' "fault=[$1]"
}

# visit_slots FUNCTION RUN_LIST HOSTS HOST_INDEX BEGIN: calls FUNCTION for each line "NAME WORKLOAD [OPTION]..." of RUN_LIST.
# Each slot has time to start the processes, for the whole workload, and to write the summary.
visit_slots() {
    local line words name arguments description setup_s length_s slot_start slot_end=$5
    while read -u 3 line || [[ $line ]]; do
        [[ $line && $line != '#'* ]] || continue
        words=$(xargs printf '%s\n' <<<"$line")
        mapfile -t arguments <<<"$words"
        name=${arguments[0]}
        arguments=(run "${arguments[@]:1}" --hosts "$3" --host-index "$4")
        description=$("$grid" "${arguments[@]}" --start-at 0 --output "$name" --dry-run)
        length_s=$(sed -n 's/^length_s: //p' <<<"$description")
        setup_s=$((${SETUP_S:-12} + $(sed -n 's/^max_processes_per_machine: //p' <<<"$description") / 10))
        [[ $description != *'has_known_pairs: true'* ]] || ((setup_s += 20))
        slot_start=$slot_end
        slot_end=$((slot_start + setup_s + length_s + ${SUMMARY_S:-10} + length_s / 20))
        arguments+=(--start-at $((slot_start + setup_s)))
        "$1"
    done 3<"$2"
}

print_slot() {
    local times
    times=$(printf '@%s\n' "$slot_start" $((slot_start + setup_s)) "$slot_end" | date --utc --file - +%T | xargs)
    echo "$name: $((slot_end - slot_start)) s; setup, start and end at $times UTC"
    sed '1,3d; s/^/    /' <<<"$description"
}

# A failed run does not stop the later ones. Its archive then has only the logs.
run_slot() {
    local directory=$work_directory/$name wait_s=$((slot_start - EPOCHSECONDS)) status=0
    sleep $((wait_s > 0 ? wait_s : 0))
    "$grid" "${arguments[@]}" --output "$directory" &>"$directory.log" || status=$?
    echo "$name: exit status $status, $((slot_end - EPOCHSECONDS)) s before the end of its slot" | tee -a "$directory.log"
    mkdir -p "$directory/summary"
    tail --bytes 4000 "$directory.log" >"$directory/summary/launcher.log"
    head --bytes 4000 "$directory/nodes.log" >"$directory/summary/nodes.log" || true
    cp "$directory/restarts.log" "$directory/summary" 2>/dev/null || true
    tar --create --xz --file "$archive_directory/$name.$host_index.tar.xz" --directory "$directory/summary" .
    [[ ${KEEP_HISTORY:-} ]] || rm -rf "$directory"/{history,baseline-history,measurements,state}
}

# report_fleet OUTPUT_DIRECTORY ARCHIVE_DIRECTORY...: merges the archives of each run. The exit status is the highest of the reports'.
report_fleet() {
    local output_directory=$1 archives archive name names=() status worst_status=0
    shift
    archives=$(find "$@" -name '*.tar.xz')
    while read -r archive; do
        name=$(basename "${archive:?no archive was found}" .tar.xz)
        mkdir -p "$output_directory/${name%.*}/machine${name##*.}"
        tar --extract --file "$archive" --directory "$output_directory/${name%.*}/machine${name##*.}"
        names+=("${name%.*}")
    done <<<"$archives"
    while read -r name; do
        status=0
        "$grid" report "$output_directory/$name"/machine*/ --output "$output_directory/$name" \
            &>"$output_directory/$name/report.txt" || status=$?
        echo "$name: exit status $status; see $output_directory/$name/report.txt"
        worst_status=$((status > worst_status ? status : worst_status))
    done < <(printf '%s\n' "${names[@]}" | sort --unique)
    return "$worst_status"
}

giver_link='at_s=1, target="schedulers", peer="shards"'
five_gib=$((5 << 30))

case $experiment in
    fleet-plan) visit_slots print_slot "$1" "${2:?usage: fleet-plan RUN_LIST HOSTS [BEGIN]}" 0 "${3:-0}" ;;
    fleet-run)
        archive_directory=${6:?usage: fleet-run RUN_LIST HOSTS HOST_INDEX BEGIN WORK_DIRECTORY ARCHIVE_DIRECTORY}
        host_index=$3 work_directory=$5
        mkdir -p "$work_directory" "$archive_directory"
        visit_slots true "${@:1:4}"
        visit_slots run_slot "${@:1:4}"
        ;;
    fleet-report)
        : "${2:?usage: fleet-report OUTPUT_DIRECTORY ARCHIVE_DIRECTORY...}"
        report_fleet "$@"
        ;;
    peak | stampede | wide) run_workload "$experiment" ;;
    peak-short | wide-short) run_workload "${experiment%-short}" warmup_s=10 duration_s=15 'probe=[]' 'pass={}' ;;
    *-loss)
        # The kernel drops the packets, because the forwarder of a `lossy` fault cannot carry this much traffic.
        rule='table ip loss { chain input { type filter hook input priority 0; numgen random mod 100 0 drop; }; }'
        exec unshare --net --map-root-user sh -c 'ip link set lo up && nft "$0" && exec "$@"' \
            "$rule" "$0" "${experiment%-loss}" "${extra_arguments[@]}"
        ;;
    peak-burst)
        # The largest factors of a burst, sustained.
        run_workload peak duration_s=10 'probe=[]' 'pass={}' 'step=[{at_s=0, handoff_factor=6, call_factor=1.4}]'
        ;;
    peak-shard-death) run_death hottest_shards ;;
    peak-scheduler-death) run_death schedulers ;;
    stampede-instant) run_workload stampede stampede.0.window_ms=0 'pass={stampede_success=1}' ;;
    stampede-large)
        run_workload stampede $scale.workers=19850 stampede.0.recipients=19800 'pass={stampede_success=1}'
        ;;
    stampede-download)
        run_workload stampede 'stampede.0.read_bytes={fixed=1048576}' node.max_connections=256 \
            'pass={stampede_success=1}'
        ;;
    stampede-restart)
        run_workload stampede stampede.0.at_s=4 'pass={}' \
            'fault=[{at_s=1, kind="kill_restart", target="hot", length_s=0.5}]'
        ;;
    transfer)
        run_workload stampede $scale.workers=1 $scale.shards=1 $scale.schedulers=1 $scale.handoffs_per_min=0 \
            $scale.calls_per_s=0 stampede.0.recipients=1 stampede.0.givers=1 stampede.0.giver_calls=0 \
            "stampede.0.read_bytes={fixed=$five_gib}" \
            "probe=[{at_s=2, kind=\"volume_pair\", pairs=1, streams=1, bytes=$five_gib, call_gap_ms=10}]" \
            'pass={stampede_success=1, scheduler_bytes_per_handoff=4096, scheduler_volume_extra_bytes=4096}'
        ;;
    call-steps) run_steps call_factor 0.25 0.5 0.75 1 1.25 1.5 2 ;;
    handoff-steps) run_steps handoff_factor 1 2 4 7 10 15 20 ;;
    giver-delay) run_giver_fault "{$giver_link, kind=\"delay\", delay_ms=200, length_s=15}" ;;
    giver-cut) run_giver_fault "{$giver_link, kind=\"cut\", length_s=15}" ;;
    giver-kill)
        # Each of 200 schedulers dies after its next assignment, and its direct packets to the shards are lost.
        extra_arguments=(--set $scale.schedulers=200 --set jobs.scheduler_zipf=0 "${extra_arguments[@]}")
        run_giver_fault "{$giver_link, kind=\"cut\", length_s=17},
            {at_s=1.2, kind=\"kill_giver\", target=\"schedulers\", trigger=\"after_send\", length_s=60}"
        ;;
    *)
        echo "error: unknown experiment '$experiment'; $0 lists them" >&2
        exit 2
        ;;
esac
