# The servers of one zone of a region are silent for 30 s, during the burst of boots. Use --scale 0.04 on one 32-core machine.
# It can continue on the tenants of region.yaml.
extends: region.yaml
name: region-zone-loss
duration: 60s

cluster: {frontends: 6, gateways: 6}
traffic:
  - {name: light, pattern: random_pairs, flows: 272000, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
  - {name: heavy, pattern: random_pairs, flows: 2750, packets_per_second: 80, packet_bytes: 1200, heavy: true,
     duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 1000, packets_per_second: 0.5, server_packets_per_second: 2,
     packet_bytes: 200, duration_seconds: {kind: uniform, min: 10, max: 40}}
# Each 10 s window has 1,000 boots.
probes: {boots: 6300, timeout: 4s}

faults:
  timed: [{at: 10s, duration: 30s, kind: pause, leader: true}]

windows:
  - {name: before, start: 0s, end: 9s}
  - {name: silent, start: 9s, end: 39s}
  - {name: return, start: 39s, end: 60s}
