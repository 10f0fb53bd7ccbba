#!/usr/bin/env bash
# Runs WORKLOAD_FILE with gateway-1 behind a transmit queue of QUEUE_LENGTH packets that drains at PACKET_RATE (30000) per
# second. QUEUE_KIND is "tun", which drops without telling the sender, or "qdisc", whose packets count against the socket's
# send buffer as those of a network card do. Needs root, and: go build -o BINARY_DIRECTORY/slow-device ./workloads/slow-device
# ROLE=simhost puts simhost-1 behind the queue instead. With DEVICE_STALLS=1 the device's reader is paused for 43% of the time.
# With INBOUND=1 the packets to that process share the queue, as they share the CPU time of a user-space tunnel.
# With COUNT=1 the device prints its packets of each second by kind. LIMIT_DELAY=8s leaves the rate unlimited for that long.
# Usage: gateway-flush.sh BINARY_DIRECTORY QUEUE_KIND QUEUE_LENGTH WORKLOAD_FILE [arguments of fathom-bench run]
set -euo pipefail
if [[ -z ${GATEWAY_FLUSH_NAMESPACE:-} ]]; then
  GATEWAY_FLUSH_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
binary_directory=$1 queue_kind=$2 queue_length=$3 packet_rate=${PACKET_RATE:-30000} role=${ROLE:-gateway}
shift 3

find_process_address() {
  for pid in $(pgrep --ns $$ --nslist net --full "fathom $role .*$role-1\b"); do
    tr '\0' '\n' <"/proc/$pid/cmdline" | grep -x -A1 -e --underlay-address | tail -1 | cut -d: -f1
  done
}

ip link set lo up
ip tuntap add dev slow0 mode tun
sysctl -q net.ipv4.conf.slow0.{route_localnet=1,accept_local=1,rp_filter=0} net.ipv4.conf.all.rp_filter=0
case $queue_kind in
tun)
  ip link set slow0 mtu 65535 txqueuelen "$queue_length" up
  reader_rate=$packet_rate
  ;;
qdisc)
  ip link set slow0 mtu 65535 txqueuelen 10000 up
  tc qdisc add dev slow0 root handle 1: htb default 1
  tc class add dev slow0 parent 1: classid 1:1 htb rate $((packet_rate * 1500))bps mpu 1500 burst 150000 cburst 150000 quantum 1500
  tc qdisc add dev slow0 parent 1:1 pfifo limit "$queue_length"
  reader_rate=10000000
  ;;
*)
  echo "QUEUE_KIND $queue_kind: expected tun or qdisc" >&2
  exit 2
  ;;
esac
ip route add 127.0.0.0/8 dev slow0 table 100
ip rule add priority 100 table local
ip rule del priority 0

"$binary_directory/fathom-bench" run "$@" &
benchmark_pid=$!
until address=$(find_process_address) && [[ $address ]]; do
  kill -0 $benchmark_pid
  sleep 0.1
done
"$binary_directory/slow-device" ${COUNT:+-count} -limit-delay "${LIMIT_DELAY:-0s}" -rate $reader_rate -source "$address" -destination "${address%.*}.254" &
device_pid=$!
sleep 0.2
ip rule add priority 10 iif lo from "$address" to "${address%.*}.0/24" table 100
[[ -z ${INBOUND:-} ]] || ip rule add priority 10 iif lo from "${address%.*}.0/24" to "$address" table 100
while [[ ${DEVICE_STALLS:-} ]] && sleep "0.$((RANDOM % 3 + 1))" && kill -0 $benchmark_pid 2>/dev/null; do
  kill -STOP $device_pid
  sleep "0.$((RANDOM % 2 + 1))"
  kill -CONT $device_pid
done
status=0
wait $benchmark_pid || status=$?
awk '$1 == "slow0:" { printf "device_packets=%d device_drops=%d ", $11, $13 }' /proc/net/dev
tc -s qdisc show dev slow0 root | awk '/dropped/ && !seen++ { printf "qdisc_drops=%d ", $7 }'
awk '/^Tcp: [0-9]/ { printf "tcp_retransmissions=%d ", $13 }' /proc/net/snmp
kill $device_pid
wait $device_pid
exit $status
