# A real large tenant: 5,000 rules, 10,000 offloaded flows and 100 rule changes per second. Its own
# revocations must be fast, and its flows must stay direct. A low threshold makes that traffic affordable.
extends: ordinary-tenants.yaml
name: large-tenant
duration: 30s
warmup: 8s

cluster:
  simhosts: 4
  arguments: {frontend: [--offload-threshold=2000]}

fleet: {hosts: 2000, ports: 24000, tenants: 201}
tenants:
  named:
    - name: large
      heavy: true
      ports: 20000
      firewall_rules: 5000
      max_rules: 6000
      extra_change_rate: 100
      mix: {firewall: 1}
      probes: 1000
      traffic:
        - {name: direct, pattern: random_pairs, flows: 10000, packets_per_second: 3, packet_bytes: 1200, heavy: true, measure_gaps: true}

probes: {offload_threshold: 2000}
latency_promises: {group: ""}
