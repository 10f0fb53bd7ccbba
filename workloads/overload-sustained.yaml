# For 60 s all tenants offer about twice what the controllers can save, with waits.
extends: starved-controllers.yaml
name: overload-sustained

changes: {rate: 8000}
faults:
  timed: [{at: 5s, duration: 60s, kind: slow_cpu, cpu_share: 0.25, role: controller, all: true}]
