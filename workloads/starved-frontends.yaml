# For 60 s the frontends have a quarter of the CPU time that they need.
extends: starved-controllers.yaml
name: starved-frontends

faults:
  timed: [{at: 5s, duration: 60s, kind: slow_cpu, cpu_share: 0.025, role: frontend, all: true}]
