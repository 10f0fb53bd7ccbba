# One gateway has each kind of fault in turn.
extends: faulty-controller.yaml
name: faulty-gateway
duration: 170s

faults:
  timed:
    - &fault {at: 5s, duration: 10s, role: gateway, index: 1, kind: kill}
    - {<<: *fault, at: 20s, kind: pause}
    - {<<: *fault, at: 35s, kind: partition}
    - {<<: *fault, at: 50s, kind: partition_inbound}
    - {<<: *fault, at: 65s, kind: partition_outbound}
    - {<<: *fault, at: 80s, kind: delay, delay: 200ms}
    - {<<: *fault, at: 95s, kind: loss, probability: 0.05}
    - {<<: *fault, at: 110s, kind: slow_cpu, cpu_share: 0.1}
    - {<<: *fault, at: 125s, kind: partition, peers: [controller]}
    - {<<: *fault, at: 140s, kind: partition, peers: [controller, frontend, gateway]}
    - {<<: *fault, at: 155s, kind: partition, peers: [host]}
