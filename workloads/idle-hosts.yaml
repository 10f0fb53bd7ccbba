# Idle hosts start short flows while gateways fail. In the end, the only survivor is one that was just suspected.
format_version: 1
name: idle-hosts
duration: 32s
cluster: {controllers: 5, frontends: 3, gateways: 3}
fleet: {hosts: 2000, ports: 8000, tenants: 400}
tenants: {sizes: 20}
policy: {allow_list_share: 0.5}
changes: {rate: 50, mix: {boot: 50, delete: 50}}
traffic:
  - {name: light, pattern: random_pairs, flows: 400, packets_per_second: 0.6, packet_bytes: 200, replies: true, duration_seconds: {kind: uniform, min: 1, max: 3}}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 30, packets_per_second: 0.5, server_packets_per_second: 10,
     packet_bytes: 200, duration_seconds: 20}
faults:
  timed:
    - {at: 2s, duration: 4s, role: gateway, index: 1, kind: partition}
    - {at: 12s, duration: 3s, role: gateway, index: 2, kind: kill}
    - {at: 20s, duration: 500ms, role: gateway, index: 1, kind: partition_inbound}
    - {at: 21500ms, duration: 4s, role: gateway, index: 2, kind: kill}
    - {at: 21500ms, duration: 4s, role: gateway, index: 3, kind: kill}
