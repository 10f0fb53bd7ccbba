# Four tenants offer about twice what the controllers can save. The ordinary tenants must not be refused.
extends: ordinary-tenants.yaml
name: overload-heavy-tenants

cluster: {controller_cores: 1}
fleet: {hosts: 400, ports: 20000, tenants: 204}
tenants:
  named:
    - {name: heavy-1, heavy: true, ports: 4000, extra_change_rate: 19000, subnet: 10.0.0.0/12}
    - {name: heavy-2, heavy: true, ports: 4000, extra_change_rate: 19000, subnet: 10.0.0.0/12}
    - {name: heavy-3, heavy: true, ports: 4000, extra_change_rate: 19000, subnet: 10.0.0.0/12}
    - {name: heavy-4, heavy: true, ports: 4000, extra_change_rate: 19000, subnet: 10.0.0.0/12}

windows:
  - {name: steady, start: 2s, end: 8s}
