# The reference workload: the real fleet at scale 1. Use --scale 0.1 on one 32-core machine.
format_version: 1
name: reference
duration: 75s

fleet: {hosts: 200000, ports: 2000000, tenants: 60000}

tenants:
  named:
    - {name: largest, ports: 40000, hosts: 30000, change_share: 0.1, firewall_rules: 200, routes: 50, subnet: 10.0.0.0/16}
    - {name: burst, ports: 200, subnet: 10.0.0.0/16}
  sizes: {kind: pareto, alpha: 1.1, min: 2, max: 20000}

placement: {policy: random, ports_per_host: 1}

addresses:
  reuse: immediate
  ranges:
    - {prefix: 10.0.0.0/16, weight: 85}
    - {prefix: 192.168.0.0/16, weight: 7}
    - {prefix: 172.16.0.0/16, weight: 5}
    - {prefix: "fd00::/64", weight: 3}

policy:
  firewall_rules: {kind: lognormal, median: 8, sigma: 1, min: 2, max: 200}
  tagged_share: 0.5
  routes: {kind: lognormal, median: 2, sigma: 1, min: 1, max: 50}

changes:
  rate: 5000
  arrival: poisson
  zipf_exponent: 1
  mix: {boot: 40, delete: 40, firewall: 15, route: 3, move: 2}
  active_flow_share: 0.003

bursts:
  - {tenant: burst, start: 5s, duration: 60s, ports: 20000, batch_size: 1000, delete_duration: 8s}

# 110,000 flows and 219,000 packets/s, replies included: a margin for the flows that deletions end.
# The heavy 1% carry 106 of 132 MB/s.
traffic:
  - name: light
    pattern: random_pairs
    flows: 108900
    packets_per_second: 0.6
    packet_bytes: 200
    replies: true
    duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}
  - name: heavy
    pattern: random_pairs
    flows: 1100
    packets_per_second: 80
    packet_bytes: 1200
    duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}
    heavy: true

probes: {boots: 1200, revocations: 1200, offloads: 1200, wait_share: 0.028, minimum_samples: 1000}

windows:
  - {name: burst, start: 5s, end: 65s}
  - {name: burst-deletion, start: 65s, end: 75s}
