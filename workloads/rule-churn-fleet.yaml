# rule-churn.yaml with 2,000 sessions and 900 direct rules per frontend.
extends: rule-churn.yaml
name: rule-churn-fleet
fleet: {hosts: 4000, ports: 24000, tenants: 1001}
tenants:
  named: [{name: large, heavy: true, ports: 4000, firewall_rules: 1000, subnet: 10.0.0.0/16, change_share: 0.25}]
changes: {rate: 200}
traffic:
  - {name: heavy, pattern: random_pairs, tenant: large, flows: 900, packets_per_second: 25, packet_bytes: 1200, heavy: true, measure_gaps: true}
