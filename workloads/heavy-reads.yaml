# A tenant lists its audit records, its wide rules and its flows as fast as it can.
extends: ordinary-tenants.yaml
name: heavy-reads

fleet: {ports: 6000, tenants: 201}
tenants:
  named:
    - name: heavy
      heavy: true
      ports: 2000
      firewall_rules: 200
      rule_width: {port_ranges: 64, tags: 16}
      calls:
        - {kind: list_audit_records, rate: 2000, concurrency: 256}
        - {kind: list_rules, rate: 2000, concurrency: 256}
        - {kind: list_flows, rate: 100, concurrency: 256}
