# One frontend with the 4,450 hosts that it has among 45, and with the whole fleet's rate of changes in its feed. The
# changes that concern other frontends' hosts are stood in for by one tenant with two ports. Do not scale it.
extends: reference.yaml
name: one-frontend
duration: 30s

cluster: {frontends: 1, hosts_per_frontend: 15000}
fleet: {hosts: 4450, ports: 44500, tenants: 1335}
tenants:
  named:
    - {name: largest, ports: 890, hosts: 668, change_share: 0.1, firewall_rules: 200, routes: 50, subnet: 10.0.0.0/16}
    - {name: elsewhere, heavy: true, ports: 2, firewall_rules: 8, extra_change_rate: 4889, mix: {firewall: 1}}
changes: {rate: 111}
bursts: []
windows: []
traffic:
  - {name: light, pattern: random_pairs, flows: 2420, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: heavy, pattern: random_pairs, flows: 25, packets_per_second: 80, packet_bytes: 1200, heavy: true}
probes: {boots: 100, revocations: 100, offloads: 100, minimum_samples: 100}
