# One tenant with 1,000 firewall rules and 450 offloaded flows changes 30 rules per second.
format_version: 1
name: rule-churn
duration: 25s

fleet: {hosts: 400, ports: 3000, tenants: 51}
tenants:
  named: [{name: large, heavy: true, ports: 2000, firewall_rules: 1000, subnet: 10.0.0.0/18, change_share: 0.5}]
  sizes: 20
policy: {firewall_rules: 8, tagged_share: 0.3}
changes: {rate: 100, mix: {boot: 20, delete: 20, firewall: 60}}

traffic:
  - {name: heavy, pattern: random_pairs, tenant: large, flows: 450, packets_per_second: 25, packet_bytes: 1200, heavy: true, measure_gaps: true}

probes: {boots: 300, revocations: 60, timeout: 5s}
latency_promises: {group: small}
