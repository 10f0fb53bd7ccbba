# The outside floods one tenant with more than the gateways' capacity. No other tenant may lose a packet.
extends: public-addresses.yaml
name: public-addresses-flood

cluster: {gateway_capacity: 24000}

outside:
  traffic:
    - {name: flood, pattern: flood, flows: 4, packets_per_second: 8000, packet_bytes: 100, start: 5s, end: 15s}
    - {name: inbound, pattern: inbound, flows: 60, packets_per_second: 10, packet_bytes: 200,
       duration_seconds: &lifetime {kind: uniform, min: 2, max: 12}}
    - {name: nat, pattern: nat, protocol: tcp, flows: 60, packets_per_second: 10, packet_bytes: 1200, duration_seconds: *lifetime}
