#!/bin/bash
# Runs the datapath benchmark over veth: the gateway with UDP sockets, then with AF_XDP. Needs root.
set -eu
directory=$(mktemp -d) hosts=xdp-$$-hosts gateway=xdp-$$-gateway
trap 'ip netns delete $hosts; ip netns delete $gateway; rm -r $directory' EXIT
ip netns add $hosts
ip netns add $gateway
git worktree add -q --detach $directory/source
(
	cd $directory/source
	sed -i 's/127.0.0.1:0/192.0.2.1:0/' internal/gateway/benchmark/hosts.go internal/gateway/gatewaytest/controller.go
	sed -i 's/address: reserved.Address()/address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), reserved.Address().Port())/
		s/^\treserved, err := /\targuments = append([]string{"ip", "netns", "exec", "'$gateway'"}, arguments...)\n&/' internal/gateway/benchmark/process.go
	go build -o $directory/ ./cmd/fathom ./cmd/fathom-datapath-bench
)
git worktree remove --force $directory/source
ip -n $hosts link add eth0 type veth peer name eth0 netns $gateway
ip -n $hosts address add 192.0.2.1/24 dev eth0
ip -n $gateway address add 192.0.2.2/24 dev eth0
ip -n $hosts link set lo up
ip -n $gateway link set lo up
ip -n $hosts link set eth0 up
ip -n $gateway link set eth0 up
tc -n $hosts qdisc add dev eth0 root pfifo limit 10000
for interface in "" eth0 "" eth0; do
	echo "FATHOM_XDP_INTERFACE=$interface"
	FATHOM_XDP_INTERFACE=$interface ip netns exec $hosts $directory/fathom-datapath-bench "$@" $directory/fathom
done
