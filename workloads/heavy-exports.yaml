# An operator runs 500 audit exports at once.
extends: ordinary-tenants.yaml
name: heavy-exports

fleet: {ports: 4010, tenants: 201}
tenants:
  named:
    - {name: heavy, heavy: true, ports: 10, calls: [{kind: export_audit_records, rate: 1000, concurrency: 500}]}
