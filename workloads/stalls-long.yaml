# Each stall lasts 300 of 500 ms, at 5,000 writes/s.
extends: stalls-short.yaml
name: stalls-long

changes: {rate: 5000}
faults:
  timed:
    - {at: 1s, duration: 25s, kind: pause, zone: zone-1}
    - {at: 5s, duration: 20s, kind: slow_cpu, cpu_share: 0.4, period: 500ms, role: controller, index: 5}
