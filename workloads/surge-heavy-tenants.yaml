# At --scale 0.1, on one machine of 32 cores, fifteen tenants offer 300,000 changes/s, each its whole quota. The ordinary
# tenants must keep their promises.
extends: ordinary-tenants.yaml
name: surge-heavy-tenants
duration: 10s

fleet: {hosts: 40000, ports: 642700, tenants: 2150}
changes: {rate: 2000}
tenants:
  named:
    - {name: heavy-1, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-2, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-3, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-4, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-5, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-6, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-7, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-8, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-9, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-10, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-11, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-12, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-13, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-14, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
    - {name: heavy-15, heavy: true, ports: 40000, extra_change_rate: 200000, subnet: 10.0.0.0/12}
