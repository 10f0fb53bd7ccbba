# Frontends fall behind, alone and together, while their hosts still reach them and start heavy flows that revocations end. Waits
# skip them, and no packet may follow an earlier version afterwards. Needs root, or access to /dev/net/tun.
extends: in-force-control.yaml
name: in-force-skipped-frontends
duration: 30s

cluster: {frontends: 6}
traffic:
  - {name: heavy, pattern: random_pairs, flows: 100, packets_per_second: 45, packet_bytes: 1300, heavy: true,
     duration_seconds: {kind: uniform, min: 1, max: 6}}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {revocations: 600}
faults:
  random:
    - {roles: [frontend], kinds: [pause], gap_seconds: {kind: uniform, min: 0.2, max: 1}, duration_seconds: {kind: uniform, min: 0.1, max: 0.6},
       count: {kind: uniform, min: 1, max: 3}, exclude_first: true}
  timed:
    - {at: 2s, duration: 10s, kind: delay, delay: 250ms, role: frontend, index: 1, peers: [controller]}
    - {at: 16s, duration: 10s, kind: partition_outbound, role: frontend, index: 1, peers: [controller, gateway]}
