# Flows near the threshold of 20,000 bytes a second, steady or with short and long off periods.
extends: offload-reference.yaml
name: offload-on-off

traffic:
  - {name: steady, pattern: random_pairs, flows: 200, packets_per_second: {kind: uniform, min: 18, max: 22}, packet_bytes: 1000}
  # The background flow makes the pair's rate alternate between 0.9 and 1.1 times the threshold.
  - {name: alternating, pattern: random_pairs, flows: 50, packets_per_second: 4, packet_bytes: 1000, "on": 3s, "off": 3s,
     background_packets_per_second: 280}
  - {name: short-off, pattern: random_pairs, flows: 200, packets_per_second: 35, packet_bytes: 1000, "on": 2s, "off": 2s}
  - {name: long-off, pattern: random_pairs, flows: 200, packets_per_second: 35, packet_bytes: 1000, "on": 2s, "off": 8s}
