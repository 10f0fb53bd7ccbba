# One frontend whose hosts have 20 direct rules each. A low threshold makes that traffic affordable.
# Use --scale 0.055 for the 11,000 hosts that a frontend has among 18.
extends: reference.yaml
name: direct-rules
warmup: 15s

cluster:
  frontends: 1
  hosts_per_frontend: 15000
  arguments: {frontend: [--offload-threshold=1000]}

traffic:
  - {name: light, pattern: random_pairs, flows: 108900, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: direct, pattern: random_pairs, flows: 2000000, packets_per_second: 1, packet_bytes: 1300, heavy: true}

probes: {offload_threshold: 1000}
