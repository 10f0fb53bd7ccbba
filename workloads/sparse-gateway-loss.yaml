# A gateway is cut from the hosts only, so controllers see no fault, and no flow is busy enough to notice it soon.
format_version: 1
name: sparse-gateway-loss
duration: 20s
fleet: {hosts: 600, ports: 3000, tenants: 20}
tenants: {sizes: 150}
policy: {allow_list_share: 0.5}
traffic:
  - {name: sparse, pattern: random_pairs, flows: 200, packets_per_second: 1, packet_bytes: 200, measure_gaps: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
faults:
  timed: [{at: 4s, duration: 14s, kind: partition, role: gateway, index: 1, peers: [host]}]
