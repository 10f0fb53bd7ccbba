# One zone is paused, so each write needs all three other controllers. One of them stalls for 220 of each 500 ms.
# The cluster has spare capacity, so refused_change_count and fathom_controller_refused_writes_total must be 0 in this
# workload and in the other stalls-*.yaml. They need five cores.
extends: starved-controllers.yaml
name: stalls-short
duration: 30s

cluster: {controllers: 5, controller_cores: 0, frontends: 3, gateways: 3, simhosts: 1}
fleet: {hosts: 200, ports: 20000, tenants: 3000}
tenants:
  named: [{name: largest, ports: 800, hosts: 100, change_share: 0.1, firewall_rules: 200, routes: 50, subnet: 10.0.0.0/16}]
changes: {rate: 3000, timeout: 10s, zipf_exponent: 1}
traffic:
  - {name: light, pattern: random_pairs, flows: 100, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 200, wait_share: 0.002, minimum_samples: 20}

faults:
  timed:
    - {at: 1s, duration: 25s, kind: pause, zone: zone-1}
    - {at: 5s, duration: 20s, kind: slow_cpu, cpu_share: 0.56, period: 500ms, role: controller, index: 5}
windows:
  - {name: stalls, start: 5s, end: 25s}
  - {name: recovered, start: 27s, end: 30s, probes: 30}
