# The changes and faults of load-balancers-faults.yaml, with clients on the outside and routes whose next hop is a load balancer.
# It needs a local cluster. Read the violations of delivery.
extends: load-balancers-faults.yaml
name: load-balancers-public

outside:
  uplinks: 2
  ipv4_pool: 203.0.113.0/25
  ipv6_pool: 2001:db8:100::/57
  tenants: 2
  public_ports: 3
  nat_ports: 1

load_balancers:
  traffic:
    - {name: short-public-tcp, pattern: public, protocol: tcp, flows: 20, packets_per_second: 20, packet_bytes: 200, duration_seconds: 0.3}
    - {name: public-tcp, pattern: public, protocol: tcp, flows: 80, packets_per_second: 5, packet_bytes: 200,
       duration_seconds: &lifetime {kind: uniform, min: 4, max: 20}}
    - {name: public-udp, pattern: public, flows: 50, packets_per_second: 5, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: routed-tcp, pattern: routed, protocol: tcp, flows: 50, packets_per_second: 5, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: routed-udp, pattern: routed, flows: 50, packets_per_second: 5, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: heavy-routed-tcp, pattern: routed, protocol: tcp, flows: 4, packets_per_second: 200, packet_bytes: 1200, duration_seconds: *lifetime}
    - {name: heavy-routed-udp, pattern: routed, flows: 4, packets_per_second: 200, packet_bytes: 1200, duration_seconds: *lifetime}
