# An all-to-all shuffle of 10,000 flows starts at one moment, beside the reference load. Later, incasts do.
extends: reference.yaml
name: mass-start
duration: 60s

traffic:
  - {name: light, pattern: random_pairs, flows: 108900, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: steady, pattern: random_pairs, flows: 1100, packets_per_second: 80, packet_bytes: 1200, heavy: true, measure_gaps: true}
  - &shuffle {name: shuffle, pattern: all_to_all, tenant: largest, group_size: 101, flows: 10000, packets_per_second: 50,
     packet_bytes: 1200, heavy: true, start: 5s, end: 30s}
  - {<<: *shuffle, name: incast, pattern: incast, group_size: 500, start: 35s, end: 55s}

windows:
  - {name: shuffle, start: 5s, end: 30s}
  - {name: incast, start: 35s, end: 55s}
