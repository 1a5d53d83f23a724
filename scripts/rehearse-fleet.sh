#!/bin/bash
# Runs a workload as a fleet on one machine. Each "machine" is a network namespace on one bridge.
# MTU (1500) sets its packet size. MBIT_PER_S (no limit) sets the rate of each direction of its link, with a queue of 5 ms.
# HOST_OPTIONS has the options of the first hosts, separated by commas: "role=scheduler,role=shard cores=4".
set -euo pipefail

if (($# < 4)) || ! [[ $2 =~ ^[1-9][0-9]*$ ]] || (($2 > 250)); then
    echo "usage: $0 TERCET_GRID MACHINE_COUNT(1..250) OUTPUT_DIRECTORY {WORKLOAD [RUN_OPTION]... | RUN_LIST.runs}" >&2
    exit 2
fi
# Everything is created inside new namespaces, and disappears when this script, their first process, ends.
if (($$ != 1)); then
    exec unshare --map-root-user --net --pid --mount-proc --kill-child "$0" "$@"
fi
trap 'exit 3' INT TERM
grid=$1 machine_count=$2 output_directory=$3
shift 3
PATH=$PATH:/usr/sbin:/sbin
IFS=, read -ra host_options <<<"${HOST_OPTIONS:-}"

mount -t tmpfs tmpfs /run
ip link add fleet up type bridge
mkdir -p "$output_directory"
for ((index = 0; index < machine_count; index++)); do
    address=10.0.0.$((index + 1))
    ip netns add "machine$index"
    ip link add "port$index" mtu "${MTU:-1500}" up master fleet type veth peer eth0 mtu "${MTU:-1500}" netns "machine$index"
    printf 'link set lo up\nlink set eth0 up\naddress add %s/24 dev eth0\n' "$address" | ip -netns "machine$index" -batch -
    if [[ ${MBIT_PER_S:-} ]]; then
        queue=(root tbf rate "${MBIT_PER_S}mbit" burst 128kb latency 5ms)
        tc qdisc add dev "port$index" "${queue[@]}"
        tc -netns "machine$index" qdisc add dev eth0 "${queue[@]}"
    fi
    echo "$address ${host_options[index]:-}"
done >"$output_directory/hosts"

if [[ $1 == *.runs ]]; then
    export TERCET_GRID=$grid
    script=$(dirname "$0")/run-experiment.sh begin=$EPOCHSECONDS
    "$script" fleet-plan "$1" "$output_directory/hosts" "$begin"
    for ((index = 0; index < machine_count; index++)); do
        ip netns exec "machine$index" "$script" fleet-run "$1" "$output_directory/hosts" "$index" "$begin" \
            "$output_directory/machine$index" "$output_directory/archives" &
    done
    wait
    exec "$script" fleet-report "$output_directory" "$output_directory/archives"
fi

start_at=$(($(date +%s) + 6))
directories=()
for ((index = 0; index < machine_count; index++)); do
    directories+=("$output_directory/machine$index")
    ip netns exec "machine$index" "$grid" run "$@" --output "${directories[index]}" \
        --hosts "$output_directory/hosts" --host-index "$index" --start-at "$start_at" &
done
wait
"$grid" report "${directories[@]}" --output "$output_directory"
