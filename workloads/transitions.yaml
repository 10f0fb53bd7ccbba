# More than 100,000 path changes under load, half of them in each direction. Each pair of ports has a
# steady flow of numbered packets, and a second flow whose bursts get the pair offloaded. The hold
# time is the shortest that the frontend accepts, so the pair returns to the gateways after each burst.
format_version: 1
name: transitions
duration: 120s

cluster:
  simhosts: 4
  arguments:
    frontend: [--offload-policy=hysteresis, --offload-min-hold=3s, --offload-max-hold=3s]
fleet: {hosts: 2000, ports: 40000, tenants: 200}
tenants:
  sizes: 200
policy: {firewall_rules: 8, routes: 2}

changes:
  rate: 100
  mix: {firewall: 80, route: 20}

traffic:
  - {name: cycling, pattern: random_pairs, flows: 4000, packets_per_second: 100, packet_bytes: 1300, "on": 150ms, "off": 6850ms,
     background_packets_per_second: 20, duration_seconds: {kind: uniform, min: 20, max: 60}}
