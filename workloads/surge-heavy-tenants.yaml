# Fifteen tenants offer 300,000 changes/s, each its whole quota, on one machine of 32 cores. The ordinary tenants must not
# be refused.
extends: ordinary-tenants.yaml
name: surge-heavy-tenants
duration: 10s

fleet: {hosts: 4000, ports: 80000, tenants: 215}
tenants:
  named:
    - {name: heavy-1, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-2, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-3, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-4, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-5, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-6, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-7, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-8, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-9, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-10, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-11, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-12, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-13, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-14, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
    - {name: heavy-15, heavy: true, ports: 4000, extra_change_rate: 20000, subnet: 10.0.0.0/12}
