# For 60 s the gateways have a quarter of the CPU time that they need.
extends: starved-controllers.yaml
name: starved-gateways

faults:
  timed: [{at: 5s, duration: 60s, kind: slow_cpu, cpu_share: 0.012, role: gateway, all: true}]
