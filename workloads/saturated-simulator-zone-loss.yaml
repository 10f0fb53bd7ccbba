# A zone becomes silent while one of three simulators has a network that is nearly saturated, as on a machine that loses half of
# its time. That is no declared fault, so its hosts have no exemption. Run it unscaled on 5 cores:
# ROLE=simhost INBOUND=1 COUNT=1 LIMIT_DELAY=8s PACKET_RATE=9500 \
#   workloads/gateway-flush.sh bin tun 30000 workloads/saturated-simulator-zone-loss.yaml
format_version: 1
name: saturated-simulator-zone-loss
duration: 20s
warmup: 5s

cluster: {controllers: 3, frontends: 6, gateways: 6, simhosts: 3, arguments: {simhost: [--rack-count=47]}}
fleet: {hosts: 2400, ports: 24000, tenants: 700}
tenants:
  named: [{name: largest, ports: 600, change_share: 0.1, subnet: 10.0.0.0/16}]
  sizes: {kind: pareto, alpha: 1.1, min: 2, max: 400}
policy: {firewall_rules: 8, allow_list_share: 0.5}
changes: {rate: 100, mix: {boot: 40, delete: 40, firewall: 18, move: 2}}
traffic:
  - {name: light, pattern: random_pairs, flows: 1300, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: heavy, pattern: random_pairs, flows: 13, packets_per_second: 80, packet_bytes: 1200, heavy: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 20, revocations: 4, timeout: 3s, wait_share: 0.05}

faults:
  timed: [{at: 6s, duration: 10s, kind: pause, leader: true}]
