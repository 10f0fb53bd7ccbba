# Each zone's servers are cut off in turn, while no flow is busy enough to notice a dead gateway.
format_version: 1
name: sparse-zone-loss
duration: 40s
cluster: {controllers: 5, frontends: 6, gateways: 6, simhosts: 2}
fleet: {hosts: 3000, ports: 9000, tenants: 60}
tenants: {sizes: 150}
policy: {allow_list_share: 0.5}
changes: {rate: 50, mix: {boot: 10, delete: 10}}
traffic:
  - {name: sparse, pattern: random_pairs, flows: 1500, packets_per_second: 0.6, packet_bytes: 200, measure_gaps: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
faults:
  timed:
    - &cut {at: 3s, duration: 8s, kind: partition, zone: zone-1}
    - {<<: *cut, at: 16s, zone: zone-2}
    - {<<: *cut, at: 29s, zone: zone-3}
