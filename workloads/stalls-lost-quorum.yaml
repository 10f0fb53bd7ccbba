# Each of the three remaining controllers stalls for 1 to 2 s at a time, so the quorum is lost again and again.
extends: stalls-long.yaml
name: stalls-lost-quorum

faults:
  timed:
    - {at: 1s, duration: 25s, kind: pause, zone: zone-1}
    - {at: 3s, duration: 22s, kind: slow_cpu, cpu_share: 0.82, period: 11s, role: controller, index: 2}
    - {at: 7s, duration: 17s, kind: slow_cpu, cpu_share: 0.88, period: 8500ms, role: controller, index: 3}
    - {at: 10s, duration: 14s, kind: slow_cpu, cpu_share: 0.85, period: 4700ms, role: controller, index: 5}
