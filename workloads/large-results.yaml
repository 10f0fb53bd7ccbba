# One tenant's small requests have the largest possible results, in writes, dry runs and lists.
extends: ordinary-tenants.yaml
name: large-results

fleet: {hosts: 400, ports: 4020, tenants: 201}
tenants:
  named:
    - name: heavy
      heavy: true
      ports: 20
      firewall_rules: 500
      rule_width: {prefixes: 64, port_ranges: 64}
      calls:
        - {kind: update_rule, rate: 8, concurrency: 4, operations: 1000}
        - {kind: dry_run, rate: 20, concurrency: 64, operations: 1000}
        - {kind: list_rules, rate: 100, concurrency: 16}
