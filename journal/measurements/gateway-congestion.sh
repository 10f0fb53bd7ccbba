#!/usr/bin/env bash
# Runs many-gateways.yaml with each gateway limited to PACKET_RATE inbound datagrams/s and a queue of 1 s, and prints the
# gateways' counters every 5 s. Needs root.
# Usage: unshare --net journal/measurements/gateway-congestion.sh BINARY_DIRECTORY PACKET_RATE [arguments of fathom-bench run]
set -euo pipefail
binary_directory=$1 packet_rate=$2 class_count=0
shift 2

list_addresses() { # ROLE FLAG
  for pid in $(pgrep --ns $$ --nslist net --full "fathom $1 "); do
    tr '\0' '\n' <"/proc/$pid/cmdline" | grep -x -A1 -e "$2" | tail -1
  done
}

ip link set lo up
tc qdisc add dev lo root handle 1: htb direct_qlen 100000
"$binary_directory/fathom-bench" run "$(dirname "$0")/../../workloads/many-gateways.yaml" "$@" &
until (($(list_addresses gateway --underlay-address | wc -l) == 12)); do sleep 0.2; done
for address in $(list_addresses gateway --underlay-address); do
  class_id=1:$((++class_count))
  tc class add dev lo parent 1: classid "$class_id" htb rate $((packet_rate * 1500))bps mpu 1500 burst 15000 cburst 15000 quantum 1500
  tc qdisc add dev lo parent "$class_id" pfifo limit "$packet_rate"
  tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip dst "${address%:*}" flowid "$class_id"
done
while kill -0 $! 2>/dev/null; do
  for address in $(list_addresses gateway --metrics-address) $(list_addresses frontend --metrics-address); do
    curl --silent --noproxy '*' "http://$address/metrics" || true
  done | awk -v seconds=$SECONDS '/event="answered"/ { answered += $2 } /event="received"/ { received += $2 }
    /^fathom.*gateway_suspicions_total/ { suspicions += $2 }
    END { printf "%d s: received %d, answered %d, suspicions %d\n", seconds, received, answered, suspicions }'
  sleep 5
done
wait $!
