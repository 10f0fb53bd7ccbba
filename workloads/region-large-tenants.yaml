# The two largest tenants of region.yaml at their full size and rate, on few hosts and with little else. Run it without --scale.
extends: region.yaml
name: region-large-tenants
duration: 65s

cluster: {controllers: 3, frontends: 2, gateways: 2}
fleet: {hosts: 4000, ports: 1000000, tenants: 2500}
tenants:
  named:
    - {name: largest, ports: 950000, max_ports: 1000000, change_share: 0.9, firewall_rules: 2000, routes: 200, subnet: 10.0.0.0/10}
    - {name: burst, ports: 200, max_ports: 1000000, max_writes_per_second: 40000, subnet: 10.0.0.0/10}
changes: {rate: 1667}
traffic:
  - {name: light, pattern: random_pairs, flows: 2000, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
probes: {boots: 1200, revocations: 120, offloads: 120, minimum_samples: 100}
