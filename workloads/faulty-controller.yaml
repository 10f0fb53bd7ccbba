# The leading controller has each kind of fault in turn. The report has the worst 10 s of each.
extends: zone-loss.yaml
name: faulty-controller
duration: 185s

cluster: {frontends: 3, gateways: 3}
bursts:
  - {tenant: burst, start: 1s, duration: 180s, ports: 60000, batch_size: 1000}
windows: []

faults:
  timed:
    - &fault {at: 5s, duration: 10s, role: controller, leader: true, kind: kill}
    - {<<: *fault, at: 20s, kind: pause}
    - {<<: *fault, at: 35s, kind: partition}
    - {<<: *fault, at: 50s, kind: partition_inbound}
    - {<<: *fault, at: 65s, kind: partition_outbound}
    - {<<: *fault, at: 80s, kind: delay, delay: 200ms}
    - {<<: *fault, at: 95s, kind: loss, probability: 0.05}
    - {<<: *fault, at: 110s, kind: slow_cpu, cpu_share: 0.1}
    - {<<: *fault, at: 125s, kind: partition, peers: [controller]}
    - {<<: *fault, at: 140s, kind: partition, peers: [frontend, gateway]}
    - {<<: *fault, at: 155s, kind: slow_disk, delay: 200ms}
    - {<<: *fault, at: 170s, kind: full_disk}
