#!/bin/bash
# Records the stored formats of a release: generate.sh BIN_DIRECTORY OUTPUT_DIRECTORY
#
# cluster.tar.gz is a `fathom dev up` directory whose processes were killed, so that the logs must be replayed. Its
# keys belong to no real cluster. Build the programs with -buildvcs=false, so that they name no release.
# Each file in expected/ is a command line, followed by that command's output.
set -euo pipefail
PATH=$(realpath "$1"):$PATH
output_directory=$(realpath "$2")
work_directory=$(mktemp -d)
cd "$work_directory"
trap 'fathom dev down --dir cluster >/dev/null; rm -rf "$work_directory"' EXIT
export FATHOM_CONFIG=cluster/client.yaml
fathom dev up --dir cluster --controllers 3 --frontends 1 --gateways 3 --hosts 4 --detach

# These writes include every kind whose validation or default a later release changed. Refused ones are logged too.
while read -r arguments; do
    # shellcheck disable=SC2086
    fathom $arguments >/dev/null || [ $? = 3 ]
done <<'WRITES'
tenant create acme --subnet 10.0.0.0/24,fd00::/64
port create web -t acme --host host-1 --address 10.0.0.10 --tag web
port create db -t acme --host host-3 --address 10.0.0.11,fd00::11
port move db -t acme --host host-2
port create nat -t acme --host host-3 --ip-forwarding
port create unbound -t acme
route create egress -t acme --prefix 0.0.0.0/0 --next-hop nat
route create discard -t acme --prefix 192.168.0.0/16 --next-hop drop
subnet update subnet-1 -t acme --prefix 10.0.0.0/23
rule create no-dns -t acme --direction ingress --action deny --priority 100 --protocol udp --ports 53 --remote-tag web
rule create icmp-from-ipv6 -t acme --direction ingress --action deny --protocol icmp --remote-prefix ::/0
rule create icmpv6-from-ipv4 -t acme --direction egress --action deny --protocol icmpv6 --remote-prefix 0.0.0.0/0
rule update icmp-from-ipv6 -t acme --priority 7
rule create by-number -t acme --direction ingress --action allow --protocol 99
rule create esp -t acme --direction ingress --action allow --protocol esp
rule create all -t acme --direction ingress --action allow --protocol all
rule create sctp-ports -t acme --direction ingress --action allow --protocol 132 --ports 80
rule create keyword -t acme --direction ingress --action allow --remote-prefix internal
tenant create deleted --subnet 10.0.0.0/24
port create bound -t deleted --host host-1
tenant delete deleted
tenant create other --subnet 10.0.0.0/24 --max-ports 1
port create first -t other --host host-1
port create over-quota -t other
token create ci -t acme
token create revoked --operator
token revoke revoked
host cordon host-4
host enroll fenced --underlay-address 127.0.0.2:6081 --credentials cluster/fenced
host fence fenced
key rotate
address-pool create default --prefix 203.0.113.0/24 --between-tenants
address-pool create ipv6 --prefix 2001:db8::/56
tenant create services --subnet 10.0.0.0/24,fd00::/64
public-address create web-ip -t services --pool default
public-address create web-prefix -t services --pool ipv6
public-address create egress-ip -t services --pool default
public-address create front-ip -t services --pool default
public-address create released -t services --pool default
public-address delete released -t services
public-address create web-ip -t services --pool default
nat create egress -t services --public-address egress-ip --block-size 512
port create web -t services --host host-1 --tag web --public-address web-ip,web-prefix
port create worker -t services --host host-2 --tag web --nat egress
port update worker -t services --new-name renamed --draining
load-balancer create internal -t services --address 10.0.0.100 --protocol tcp --ports 80 --backend-tag web --health-check tcp:80
load-balancer create all-ports -t services --public-address front-ip --backend-tag web
rule create https -t services --direction ingress --action allow --protocol tcp --ports 443 --remote-prefix external
port create last -t acme --host host-2 --wait
WRITES

sleep 10 # The controllers release the deleted address in the background.

mkdir -p "$output_directory/expected"
while read -r arguments; do
    # shellcheck disable=SC2086
    { echo "$arguments"; fathom $arguments -o json; } >"$output_directory/expected/$(cut -d' ' -f1,2 <<<"$arguments" | tr ' ' -).txt"
done <<'READS'
tenant list
subnet list -t acme
port list -t acme
rule list -t acme
route list -t acme
audit list -t acme
host list
token list
key status
address-pool list
public-address list -t services
nat list -t services
load-balancer list -t services
READS
fathom tenant export acme >cluster/acme.yaml
fathom tenant export services >cluster/services.yaml
# The server list records what the release does about a silent gateway.
fathom dev kill --dir cluster gateway-3
sleep 10
fathom server list
fathom cluster backup cluster/backup
fathom dev kill --dir cluster controller-{1,2,3} frontend-1 gateway-{1,2} simhost-1
tar --owner=0 --group=0 --numeric-owner --exclude=logs -czf "$output_directory/cluster.tar.gz" -C cluster .

cat >workload.yaml <<'WORKLOAD'
format_version: 1
name: stored
seed: 1
duration: 4s
warmup: 2s
fleet: {hosts: 10, ports: 50, tenants: 2}
tenants: {sizes: 25}
policy: {firewall_rules: 3, tagged_share: 0.1}
changes: {rate: 10, mix: {boot: 1, delete: 1}}
probes: {boots: 4, revocations: 4, offloaded_share: 0, minimum_samples: 1, interval: 5ms, timeout: 2200ms}
WORKLOAD
fathom-bench run workload.yaml --output-dir run >/dev/null
cp workload.yaml run/original-workload.yaml
tar --owner=0 --group=0 --numeric-owner -czf "$output_directory/run.tar.gz" -C run history {run,result}.json original-workload.yaml
