# One of two gateways, each with the packet rate of the full fleet, stalls for 100 to 800 ms. Run it unscaled with
# gateway-flush.sh, which puts a short transmit queue behind that gateway. It needs 6 cores.
format_version: 1
name: gateway-flush
duration: 14s

cluster: {gateways: 2}
fleet: {hosts: 2000, ports: 20000, tenants: 600}
tenants: {sizes: {kind: pareto, alpha: 1.1, min: 2, max: 200}}
policy: {allow_list_share: 0.1}
changes: {rate: 50, mix: {boot: 40, delete: 40, firewall: 20}}
traffic:
  - {name: light, pattern: random_pairs, flows: 18000, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 30, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}

faults:
  timed:
    - {at: 1s, duration: 300ms, kind: pause, role: gateway, index: 1}
    - {at: 4s, duration: 100ms, kind: pause, role: gateway, index: 1}
    - {at: 7s, duration: 800ms, kind: pause, role: gateway, index: 1}
    - {at: 11s, duration: 500ms, kind: pause, role: gateway, index: 1}
