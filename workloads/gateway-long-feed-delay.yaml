# The feed of two of four gateways is delayed for longer than they hold a packet. The others have no capacity for all hosts, so
# those two must pass the packets of recent versions to their peers. Expected: no loss.
format_version: 1
name: gateway-long-feed-delay
duration: 20s
cluster: {controllers: 3, gateways: 4, frontends: 1, gateway_capacity: 8000}
fleet: {hosts: 100, ports: 600, tenants: 20}
tenants: {sizes: 30}
policy: {allow_list_share: 0.5}
changes: {rate: 50, zipf_exponent: 0, mix: {boot: 40, delete: 40, firewall: 20}}
traffic:
  - {name: light, pattern: random_pairs, flows: 1200, packets_per_second: 2, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
faults:
  timed: [{at: 4s, duration: 10s, kind: delay, delay: 6s, role: gateway, count: 2, peers: [controller, frontend, gateway], tcp_only: true}]
