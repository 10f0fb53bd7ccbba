# Every controller, frontend and gateway of a region is killed during the burst of boots, and all start together 10 s later.
# The calls of that time are retried, and so form a backlog. Use --scale 0.04 on one 32-core machine.
# The verdict allows 6 s for the recovery at any size. region-cold-start.yaml has the promise of scale 1.
extends: region.yaml
name: cold-start
duration: 100s

changes: {timeout: 45s}
# The burst of region.yaml with its deletions, and then one that covers the window "recovered".
bursts:
  - {tenant: burst, start: 5s, duration: 60s, ports: 900000, batch_size: 250, concurrent_calls: true, delete_duration: 10s}
  - {tenant: burst, start: 75s, duration: 25s, ports: 375000, batch_size: 250, concurrent_calls: true}
# The traffic of region.yaml, and a few TCP streams that show whether the restart loses connection state.
traffic:
  - {name: light, pattern: random_pairs, flows: 272000, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
  - {name: heavy, pattern: random_pairs, flows: 2750, packets_per_second: 80, packet_bytes: 1200, heavy: true,
     duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 1000, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}

faults:
  timed:
    - &kill {at: 10s, duration: 10s, kind: kill, role: controller, all: true}
    - {<<: *kill, role: frontend}
    - {<<: *kill, role: gateway}

windows:
  - {name: before, start: 0s, end: 9s}
  - {name: recovering, start: 20s, end: 80s}
  - {name: recovered, start: 80s, end: 100s, probes: 1300}
