# zone-loss.yaml with the reference traffic, which the gateways of two zones can carry in the full fleet. Each 10 s window
# has 1,000 boots, and 200 revocations, whose probes are most of the added traffic.
extends: reference.yaml
name: zone-loss-reference
duration: 60s

cluster: {controllers: 5, frontends: 6, gateways: 6}
policy: {allow_list_share: 0.5}
bursts:
  - {tenant: burst, start: 1s, duration: 59s, ports: 20000, batch_size: 1000}
traffic:
  - {name: light, pattern: random_pairs, flows: 108900, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
  - {name: heavy, pattern: random_pairs, flows: 1100, packets_per_second: 80, packet_bytes: 1200, heavy: true,
     duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 200, packets_per_second: 0.5, server_packets_per_second: 10,
     packet_bytes: 200, duration_seconds: {kind: uniform, min: 10, max: 40}}
probes: {boots: 6300, timeout: 4s}

faults:
  timed: [{at: 10s, duration: 30s, kind: pause, leader: true}]

windows:
  - {name: before, start: 0s, end: 9s}
  - {name: silent, start: 9s, end: 39s}
  - {name: return, start: 39s, end: 60s}
