# Public addresses, NAT and DNS without a fault. The pools are small and have no quarantine, so released addresses soon go to
# other tenants while the outside still sends to them. It needs a local cluster, and runs unscaled on 3 cores.
format_version: 1
name: public-addresses
duration: 20s

cluster: {controllers: 3, frontends: 2, gateways: 3}
fleet: {hosts: 60, ports: 400, tenants: 20}
tenants: {sizes: 20}
policy: {allow_list_share: 0.5}
changes: {rate: 20, mix: {boot: 40, delete: 40, firewall: 20}}
traffic:
  - {name: internal, pattern: random_pairs, flows: 40, packets_per_second: 5, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 100, wait_share: 1}
name_queries: {share: 1, queries_per_second: 30, duration: 2s}

outside:
  uplinks: 2
  ipv4_pool: 203.0.113.0/25
  ipv6_pool: 2001:db8:100::/57
  tenants: 16
  public_ports: 8
  nat_ports: 4
  nat_block_size: 64
  change_rate: 40
  mix: {address: 40, swap: 10, nat: 10, firewall: 20, move: 20}
  traffic:
    - {name: inbound-udp, pattern: inbound, flows: 60, packets_per_second: 10, packet_bytes: 200,
       duration_seconds: &lifetime {kind: uniform, min: 2, max: 12}}
    - {name: inbound-tcp, pattern: inbound, protocol: tcp, flows: 20, packets_per_second: 10, packet_bytes: 1200, duration_seconds: *lifetime}
    - {name: outbound-udp, pattern: outbound, flows: 20, packets_per_second: 10, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: outbound-tcp, pattern: outbound, protocol: tcp, flows: 20, packets_per_second: 10, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: nat-udp, pattern: nat, flows: 50, packets_per_second: 10, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: nat-tcp, pattern: nat, protocol: tcp, flows: 50, packets_per_second: 10, packet_bytes: 1200, duration_seconds: *lifetime}
    - {name: unsolicited, pattern: unsolicited, flows: 10, packets_per_second: 10, packet_bytes: 100, duration_seconds: 0.5}
    - {name: forged, pattern: forged, flows: 5, packets_per_second: 10, packet_bytes: 100, duration_seconds: 0.5}
    - {name: between-tenants, pattern: between_tenants, flows: 5, packets_per_second: 10, packet_bytes: 100, duration_seconds: 0.5}
