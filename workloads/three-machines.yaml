# The smallest cluster that survives a failure: 1,000 hosts, and three machines of 4 cores that each run a controller, a
# frontend and a gateway. The leader's machine crashes, and later the next leader's is silent. Run it without --scale.
extends: reference.yaml
name: three-machines
duration: 60s

cluster: {controllers: 3, frontends: 3, gateways: 3, controller_cores: 4}
fleet: {hosts: 1000, ports: 40000, tenants: 2000}

tenants:
  named:
    - {name: largest, ports: 4000, hosts: 1000, change_share: 0.1, firewall_rules: 200, routes: 50, subnet: 10.0.0.0/16}
    - {name: burst, ports: 200, subnet: 10.0.0.0/16}
  sizes: {kind: pareto, alpha: 1.1, min: 2, max: 2000}

policy: {allow_list_share: 0.1}
changes: {rate: 300}
bursts:
  - {tenant: burst, start: 1s, duration: 59s, ports: 2000, batch_size: 100}

traffic:
  - {name: light, pattern: random_pairs, flows: 5000, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
  - {name: heavy, pattern: random_pairs, flows: 50, packets_per_second: 80, packet_bytes: 1200, heavy: true,
     duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}}
  - {name: continuity, pattern: random_pairs, flows: 20, packets_per_second: 100, packet_bytes: 64, measure_gaps: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 30, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}

probes: {boots: 1200, revocations: 1200, offloads: 200, minimum_samples: 150, timeout: 4s}

faults:
  timed:
    - {at: 10s, duration: 15s, kind: kill, leader: true}
    - {at: 35s, duration: 15s, kind: pause, leader: true}

windows:
  - {name: before, start: 0s, end: 9s}
  - {name: crashed, start: 9s, end: 34s}
  - {name: silent, start: 34s, end: 60s}
