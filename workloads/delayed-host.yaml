# Some hosts' datagrams are delayed by 500 ms. Their heavy flows must not keep changing path.
format_version: 1
name: delayed-host
duration: 25s

fleet: {hosts: 200, ports: 2000, tenants: 20}
tenants: {sizes: 100}
policy: {allow_list_share: 0.5}

traffic:
  - {name: heavy, pattern: random_pairs, flows: 100, packets_per_second: 40, packet_bytes: 1200, heavy: true, measure_gaps: true}
  - {name: light, pattern: random_pairs, flows: 500, packets_per_second: 2, packet_bytes: 100}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 100, packets_per_second: 0.5, server_packets_per_second: 10,
     packet_bytes: 200}

faults:
  timed: [{at: 2s, duration: 20s, kind: delay, delay: 500ms, role: host, count: 10}]
