# A gateway is cut off while the frontend that must tell sparse flows of it loses packets.
format_version: 1
name: lossy-frontend
duration: 22s
cluster: {controllers: 5, frontends: 3, gateways: 3, simhosts: 4}
fleet: {hosts: 4000, ports: 20000, tenants: 200}
tenants: {sizes: 100}
policy: {allow_list_share: 0.5}
changes: {rate: 50, mix: {boot: 10, delete: 10}}
traffic:
  - {name: sparse, pattern: random_pairs, flows: 4000, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
faults:
  timed:
    - {at: 3s, duration: 5s, kind: loss, probability: 0.3, role: frontend, index: 1}
    - {at: 4080ms, duration: 4s, kind: partition_outbound, role: gateway, index: 1}
    - {at: 16s, duration: 5s, kind: loss, probability: 0.3, role: frontend, index: 2}
    - {at: 17080ms, duration: 4s, kind: partition_outbound, role: gateway, index: 2}
