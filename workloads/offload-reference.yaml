# The shape of the reference traffic on a small fleet without changes: 1% of flows carry 80% of the
# bytes. The other offload-*.yaml files replace the traffic. Compare policies with, for example,
# --argument frontend=--offload-policy=hysteresis.
format_version: 1
name: offload-reference
duration: 60s

cluster: {simhosts: 2}
fleet: {hosts: 200, ports: 12000, tenants: 60}
tenants:
  named:
    - {name: batch, ports: 6000}
  sizes: {kind: pareto, alpha: 1.1, min: 8, max: 1000}
policy:
  firewall_rules: {kind: lognormal, median: 8, sigma: 1, min: 2, max: 200}
  routes: {kind: lognormal, median: 2, sigma: 1, min: 1, max: 50}

traffic:
  - {name: light, pattern: random_pairs, flows: 9900, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
  - {name: heavy, pattern: random_pairs, flows: 100, packets_per_second: 80, packet_bytes: 1200, heavy: true,
     duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}}

probes: {offloads: 200, minimum_samples: 150}
