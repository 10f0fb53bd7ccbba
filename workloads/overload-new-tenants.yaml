# While the frontends are short of CPU time, 200,000 ports are created in new tenants within 10 s, and later deleted.
extends: starved-controllers.yaml
name: overload-new-tenants

changes: {rate: 200}
transient_tenants: [{count: 200, ports: 1000, start: 5s, end: 15s, lifetime: 40s}]
faults:
  timed: [{at: 5s, duration: 60s, kind: slow_cpu, cpu_share: 0.05, role: frontend, all: true}]
