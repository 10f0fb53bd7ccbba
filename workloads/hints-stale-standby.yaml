# Ports are created, moved and deleted within milliseconds on few hosts, while one frontend's feed is delayed and the other pauses.
# Hints then name ports that have left again. violation_count must be 0. Use --scale 1. Needs root.
format_version: 1
name: hints-stale-standby
duration: 36s

cluster: {controllers: 3, frontends: 2, gateways: 3, simhosts: 2}
fleet: {hosts: 60, ports: 240, tenants: 8}
tenants:
  sizes: {kind: uniform, min: 15, max: 45}
placement: {ports_per_host: 2}
addresses: {reuse: immediate}
policy: {firewall_rules: 4, routes: 3, allow_list_share: 0.3}

changes:
  rate: 150
  mix: {boot: 25, delete: 25, move: 35, firewall: 8, route: 7}
  active_flow_share: 0.2

traffic:
  - {name: short, pattern: random_pairs, flows: 100, packets_per_second: 8, packet_bytes: 120, replies: true, duration_seconds: 1}
  - {name: heavy, pattern: random_pairs, flows: 16, packets_per_second: 45, packet_bytes: 1300, replies: true, heavy: true, duration_seconds: 5}
  - {name: routed, pattern: routed, flows: 10, packets_per_second: 10, packet_bytes: 1200, duration_seconds: 3}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 30, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}

probes: {boots: 400, revocations: 100, wait_interval: 30ms}
latency_promises: {disabled: true}

faults:
  timed:
    - {at: 4s, duration: 12s, kind: delay, delay: 300ms, role: frontend, index: 1, peers: [controller]}
    - {at: 6s, duration: 700ms, kind: pause, role: frontend, index: 2}
    - {at: 9s, duration: 250ms, kind: pause, role: frontend, index: 2}
    - {at: 12s, duration: 2s, kind: pause, role: frontend, index: 2}
    - {at: 20s, duration: 12s, kind: delay, delay: 400ms, role: frontend, index: 2, peers: [simhost]}
    - {at: 22s, duration: 700ms, kind: pause, role: frontend, index: 1}
    - {at: 26s, duration: 2s, kind: loss, probability: 0.5, role: frontend, index: 1}
    - {at: 30s, duration: 1s, kind: kill, role: frontend, index: 1}
