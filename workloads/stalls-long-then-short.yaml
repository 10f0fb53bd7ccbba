# The first four stalls last 420 ms, which exceeds the target of the write limit.
extends: stalls-short.yaml
name: stalls-long-then-short

faults:
  timed:
    - {at: 1s, duration: 25s, kind: pause, zone: zone-1}
    - {at: 5s, duration: 1900ms, kind: slow_cpu, cpu_share: 0.16, period: 500ms, role: controller, index: 5}
    - {at: 7050ms, duration: 18s, kind: slow_cpu, cpu_share: 0.56, period: 500ms, role: controller, index: 5}
