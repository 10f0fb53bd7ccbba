# Each write or dry run of a tenant updates one rule of 64 prefixes and 64 ports 1,000 times.
extends: ordinary-tenants.yaml
name: heavy-rule-updates

fleet: {ports: 4100, tenants: 201}
tenants:
  named:
    - name: heavy
      heavy: true
      ports: 100
      rule_width: {prefixes: 64, port_ranges: 64}
      tagged_share: 0
      calls:
        - {kind: update_rule, rate: 7.5, concurrency: 8, operations: 1000}
        - {kind: dry_run, rate: 200, concurrency: 64, operations: 1000}
