# The load of gray-machines.yaml and dead-hosts.yaml without their faults. Use --scale 0.02 on 6 cores, or 0.1 on 32.
extends: reference.yaml
name: gray-control
duration: 20s

cluster: {controllers: 3, frontends: 4, gateways: 4}
policy: {allow_list_share: 0.1}
bursts: []
# The reference traffic, and a few TCP streams that show whether a fault loses connection state.
traffic:
  - {name: light, pattern: random_pairs, flows: 108900, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
  - {name: heavy, pattern: random_pairs, flows: 1100, packets_per_second: 80, packet_bytes: 1200, heavy: true,
     duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 1000, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
windows: []
probes: {boots: 1000, revocations: 300, offloads: 300, wait_share: 0.2, minimum_samples: 200}
