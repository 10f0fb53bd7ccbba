# Round trips above 1 s, while rules deny sparse UDP flows. A late reply must not undo a revocation.
extends: faults-connections.yaml
name: faults-long-delay
duration: 45s
traffic:
  - {name: sparse, pattern: random_pairs, flows: 1500, packets_per_second: 0.6, packet_bytes: 200, replies: true, duration_seconds: 20}
  - {name: heavy, pattern: random_pairs, flows: 30, packets_per_second: 40, packet_bytes: 1200, replies: true, heavy: true, duration_seconds: 15}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 30, packets_per_second: 0.5, server_packets_per_second: 10,
     packet_bytes: 200, duration_seconds: 20}
changes: {active_flow_share: 0.8}
faults:
  random:
    - {roles: [host], kinds: [delay], count: 6, delay: 1200ms, gap_seconds: 1, duration_seconds: 6}
