# One frontend with the 11,100 hosts that it has among 18, and all 12 gateways. Do not scale it. To give the gateways
# their share of the fleet's capacity, limit their packet rate as in journal/measurements/gateway-congestion.md.
extends: reference.yaml
name: many-gateways
duration: 40s

cluster: {frontends: 1, hosts_per_frontend: 15000, gateways: 12}
fleet: {hosts: 11100, ports: 111000, tenants: 3330}
tenants:
  named:
    - {name: largest, ports: 2220, hosts: 1665, change_share: 0.1, firewall_rules: 200, routes: 50, subnet: 10.0.0.0/16}
policy: {allow_list_share: 0.5}
changes: {rate: 278}
bursts: []
windows: [{name: after, start: 20s, end: 40s}]
traffic:
  - {name: light, pattern: random_pairs, flows: 6050, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: heavy, pattern: random_pairs, flows: 61, packets_per_second: 80, packet_bytes: 1200, heavy: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 40, revocations: 40, offloads: 40, minimum_samples: 30}

faults:
  timed: [{at: 10s, duration: 700ms, kind: pause, role: gateway, all: true}]
