# A controller, a frontend and a gateway are each killed while a batch of the boot burst is in flight.
extends: reference.yaml
name: failover
duration: 45s

cluster: {frontends: 3, gateways: 3}
policy: {allow_list_share: 0.5}

bursts:
  - {tenant: burst, start: 5s, duration: 13s, ports: 10000, batch_size: 1000}
  - {tenant: burst, start: 18s, duration: 13s, ports: 10000, batch_size: 1000}
  - {tenant: burst, start: 31s, duration: 13s, ports: 10000, batch_size: 1000}

traffic:
  - {name: light, pattern: random_pairs, flows: 108900, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
  - {name: heavy, pattern: random_pairs, flows: 1100, packets_per_second: 80, packet_bytes: 1200, heavy: true,
     duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}}
  # These stay on the gateways, and time an outage to 10 ms.
  - {name: continuity, pattern: random_pairs, flows: 500, packets_per_second: 100, packet_bytes: 64, measure_gaps: true}
  # Half of the tenants have allow lists. The server of each connection streams, so lost connection state shows as loss.
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 2000, packets_per_second: 0.5, server_packets_per_second: 10,
     packet_bytes: 200, duration_seconds: {kind: uniform, min: 10, max: 40}}

faults:
  timed:
    - {at: 5005ms, kind: kill, role: controller, leader: true, duration: 6s}
    - {at: 18005ms, kind: kill, role: frontend, count: 1, duration: 6s}
    - {at: 31005ms, kind: kill, role: gateway, count: 1, duration: 6s}

windows:
  - {name: controller-kill, start: 5s, end: 18s, probes: 1300}
  - {name: frontend-kill, start: 18s, end: 31s, probes: 1300}
  - {name: gateway-kill, start: 31s, end: 45s, probes: 1300}
