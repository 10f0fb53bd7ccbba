# A simulator of 2,000 hosts stalls behind a user-space tunnel that stalls too. Read the lost packets and the host moves. Run it
# unscaled on 6 cores: ROLE=simhost DEVICE_STALLS=1 PACKET_RATE=100000 workloads/gateway-flush.sh bin tun 2000 workloads/simulator-flush.yaml
extends: gateway-flush.yaml
name: simulator-flush

traffic:
  - {name: light, pattern: random_pairs, flows: 10000, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 30, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}

faults:
  timed:
    - {at: 1s, duration: 300ms, kind: pause, role: simhost, index: 1}
    - {at: 4s, duration: 100ms, kind: pause, role: simhost, index: 1}
    - {at: 7s, duration: 800ms, kind: pause, role: simhost, index: 1}
    - {at: 11s, duration: 500ms, kind: pause, role: simhost, index: 1}
