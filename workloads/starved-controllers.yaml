# For 60 s the controllers have a quarter of the CPU time that the changes of all tenants, and their waits, need.
# Changes may be refused then; 10 s later the promises must hold. The shares are for five cores.
extends: reference.yaml
name: starved-controllers
duration: 85s

cluster: {controller_cores: 1, frontends: 2, gateways: 2}
fleet: {hosts: 1000, ports: 20000, tenants: 3000}
tenants:
  named: [{name: largest, ports: 800, hosts: 600, change_share: 0.1, firewall_rules: 200, routes: 50, subnet: 10.0.0.0/16}]
  sizes: {kind: pareto, alpha: 1.1, min: 2, max: 400}
policy: {allow_list_share: 0.5}
# With immediate reuse each boot waits for a deletion, and those chains would throttle the load in the harness.
addresses: {reuse: last}
changes: {rate: 4000, timeout: 2s, zipf_exponent: 0.5}
bursts: []
traffic:
  - {name: light, pattern: random_pairs, flows: 1000, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 600, revocations: 0, offloads: 0, minimum_samples: 100}

faults:
  timed: [{at: 5s, duration: 60s, kind: slow_cpu, cpu_share: 0.14, role: controller, all: true}]
windows:
  - {name: overload, start: 5s, end: 65s}
  - {name: recovered, start: 75s, end: 85s, probes: 100}
latency_promises: {window: recovered}
