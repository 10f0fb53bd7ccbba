# The frontends of both remaining zones stall for 750 ms of each second.
extends: stalls-long.yaml
name: stalls-frontends

faults:
  timed:
    - {at: 1s, duration: 25s, kind: pause, zone: zone-1}
    - {at: 5s, duration: 20s, kind: slow_cpu, cpu_share: 0.25, period: 1s, role: frontend, index: 2}
    - {at: 5s, duration: 20s, kind: slow_cpu, cpu_share: 0.25, period: 1s, role: frontend, index: 3}
