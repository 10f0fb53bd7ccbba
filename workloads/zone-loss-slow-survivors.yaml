# The leader's zone is silent for 8 s at the full change rate, while the controllers of the other zones are slow and so are
# two of their frontends. Run it with --scale 0.05 --change-rate 5000 on 32 cores. Read refused_change_count and the
# window "silent".
extends: zone-loss-reference.yaml
name: zone-loss-slow-survivors
duration: 18s
bursts: []
probes: {boots: 1800, revocations: 200, offloads: 20, minimum_samples: 20, timeout: 4s}

faults:
  timed:
    - {at: 0s, duration: 18s, kind: delay, delay: 20ms, role: controller, index: 2}
    - {at: 0s, duration: 18s, kind: slow_cpu, cpu_share: 0.6, role: controller, index: 3}
    - {at: 0s, duration: 18s, kind: delay, delay: 10ms, role: controller, index: 5}
    - {at: 4s, duration: 6s, kind: slow_cpu, cpu_share: 0.4, role: frontend, index: 2}
    - {at: 4s, duration: 6s, kind: slow_cpu, cpu_share: 0.4, role: frontend, index: 3}
    - {at: 6s, duration: 8s, kind: pause, zone: zone-1}

windows:
  - {name: before, start: 0s, end: 5s}
  - {name: silent, start: 5s, end: 14s}
  - {name: return, start: 14s, end: 18s}
