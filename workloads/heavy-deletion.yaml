# A tenant at the default port quota is created and deleted.
extends: ordinary-tenants.yaml
name: heavy-deletion

transient_tenants: [{count: 1, ports: 100000, lifetime: 10s, heavy: true}]
