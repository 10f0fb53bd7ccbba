# The load of the in-force-*.yaml workloads and of fences.yaml, without their faults. Most changes concern a running flow, and
# every change is awaited, so that an early in_force shows as a delivered packet. It runs unscaled on 3 cores.
format_version: 1
name: in-force-control
duration: 20s

cluster: {controllers: 3, frontends: 2, gateways: 3}
fleet: {hosts: 400, ports: 1600, tenants: 41}
tenants:
  named: [{name: largest, ports: 400, hosts: 300, change_share: 0.2}]
  sizes: 30
policy: {allow_list_share: 0.5}
changes: {rate: 40, zipf_exponent: 0, mix: {boot: 25, delete: 25, firewall: 45, move: 5}, active_flow_share: 0.2}
traffic:
  - {name: light, pattern: random_pairs, flows: 200, packets_per_second: 5, packet_bytes: 200, replies: true, duration_seconds: 4}
  - {name: heavy, pattern: random_pairs, flows: 60, packets_per_second: 45, packet_bytes: 1300, heavy: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 100, revocations: 200, minimum_samples: 50, wait_share: 1}
