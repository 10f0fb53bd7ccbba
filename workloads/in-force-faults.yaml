# Random faults of every role, while both hosts of offloaded flows have faults and those flows are revoked. Needs root.
extends: in-force-control.yaml
name: in-force-faults
duration: 60s

cluster: {frontends: 3, simhosts: 2}
traffic:
  - {name: light, pattern: random_pairs, flows: 200, packets_per_second: 5, packet_bytes: 200, replies: true, duration_seconds: 8}
  - {name: heavy, pattern: random_pairs, flows: 60, packets_per_second: 45, packet_bytes: 1300, heavy: true, duration_seconds: 12}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {wait_interval: 50ms}

faults:
  random:
    - {roles: [controller, frontend, gateway], gap_seconds: {kind: uniform, min: 2, max: 8},
       duration_seconds: {kind: uniform, min: 0.2, max: 3}, probability: 0.2, delay: 300ms}
    - &pairs {roles: [host], kinds: [cut_control, pause, rollback, wipe], revoke_pair: true, gap_seconds: 0.5,
       duration_seconds: {kind: uniform, min: 0.3, max: 6}}
    - *pairs
    - {<<: *pairs, kinds: [cut_control]}
    - {roles: [host], count: 3, gap_seconds: 0.3, duration_seconds: {kind: uniform, min: 0.2, max: 3}, probability: 0.2, delay: 80ms}
