#!/usr/bin/env bash
# Made crates/cli/tests/dead-folders: two clusters that 0.7.0-rc (dd199e02) dies on at every start.
# It needs curl, jq, faketime and zstd.
#
#     write-dead-folders.sh BUILD_OF_0.6.1 BUILD_OF_DD199E02 OUTPUT_FOLDER
set -euo pipefail
# The folders are dated in the past, so that any machine's clock is later.
[[ -n ${FAKETIME:-} ]] || exec faketime -m --exclude-monotonic 2025-01-01 "$0" "$@"
old=$1 dying=$2 out=$3 pids=()
work=$(mktemp -d)
trap 'kill -9 "${pids[@]}" 2>/dev/null || true; rm -rf "$work"' EXIT
export CONVOY_AUTO_INIT=true

# start BINARY NODE FLAG...
start() {
    "$1" node --data "node$2" --machine "m$2" --listen "127.0.0.1:1340$2" --peer-listen "127.0.0.1:1345$2" \
        --cores 1 --clock-speed 100 "${@:3}" 2>>"$work/log" &
    pids[$2]=$!
}
whole() {
    "$dying" status --url http://127.0.0.1:13400 --wait 60 >/dev/null
    origin_ms=$(curl -fs 127.0.0.1:13400/v1/status | jq .charter.clock_origin_ms)
}
now_ms() { echo $((origin_ms + ($(date +%s%3N) - origin_ms) * 100)); }
# send VEHICLE TIME: notes the position if it is saved or kept.
send() {
    printf 'vehicle,time,lat,lon\n%s,%s,50,8\n' "$1" "$2" |
        curl -s -m 3 -H 'Content-Type: text/csv' --data-binary @- '127.0.0.1:13400/v1/positions' |
        grep -E '"saved":1|"kept":true' >/dev/null && echo "$1,$2" >>confirmed
}
# keep NAME LAST_WORDS
keep() {
    sleep 10
    grep -q "$2" "$work/log"
    kill -9 "${pids[@]}" 2>/dev/null || true
    wait || true
    rm -f node*/ballast
    sort -u confirmed -o confirmed
    tar --owner=0 --group=0 --numeric-owner -c confirmed node* | gzip -9 >"$out/$1.tar.gz"
}

mkdir "$work/upgrade" && cd "$work/upgrade"
start "$old" 0 --shards 1
whole
began_ms=$(now_ms)
send truck $((began_ms - 300000))
send van "$(now_ms)"
sleep 2
# The next two must come in different slices after the last checkpoint.
until (($(now_ms) / 10000 % 6 == 0)); do :; done
send truck $((began_ms - 900000))
sleep 0.12
send truck $((began_ms - 890000))
kill -9 "${pids[0]}" && wait || true
start "$dying" 0 --shards 1
keep upgrade 'it is later'

mkdir "$work/outage" && cd "$work/outage"
flags=(--shards 4 --founding-nodes 4 --seeds '127.0.0.1:13450,127.0.0.1:13451,127.0.0.1:13452')
for node in 0 1 2 3; do start "$dying" "$node" "${flags[@]}"; done
whole
for number in {1..20}; do send "truck$number" "$(now_ms)"; done
parked_ms=$(($(now_ms) - 600000))
kill -9 "${pids[2]}" "${pids[3]}"
sleep 3
for number in {1..20}; do ! send "parked$number" "$parked_ms" || break; done
until_s=$((SECONDS + 200))
while ((SECONDS < until_s)); do send "parked$number" "$parked_ms" || true; sleep 0.03; done
for node in 2 3; do start "$dying" "$node" "${flags[@]}"; done
keep outage 'stack overflow'
