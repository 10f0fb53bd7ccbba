# Random faults of every kind, on every role and on single hosts, during the reference load.
# Needs root, or access to /dev/net/tun.
extends: reference.yaml
name: faults
duration: 60s

cluster: {controllers: 5, frontends: 3, gateways: 3, simhosts: 4}

# Two ports of a tenant share each host, so that some flows stay on one host.
placement: {ports_per_host: 2}

policy: {allow_list_share: 0.5}
changes: {active_flow_share: 0.02, mix: {tag: 2}}

traffic:
  - {name: light, pattern: random_pairs, flows: 100000, packets_per_second: 0.6, packet_bytes: 200, replies: true,
     duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}}
  - {name: heavy, pattern: random_pairs, flows: 6000, packets_per_second: 30, packet_bytes: 1200, replies: true, heavy: true,
     duration_seconds: {kind: lognormal, median: 20, sigma: 0.8, min: 2, max: 600}}
  - {name: same-host, pattern: same_host, flows: 600, packets_per_second: {kind: uniform, min: 5, max: 50}, packet_bytes: 1000, replies: true,
     duration_seconds: 10}
  - {name: routed, pattern: routed, flows: 600, packets_per_second: {kind: uniform, min: 5, max: 50}, packet_bytes: 1000, duration_seconds: 10}
  - {name: denied, pattern: denied, flows: 600, packets_per_second: 20, packet_bytes: 1200, duration_seconds: 10}
  - {name: forged, pattern: forged, flows: 300, packets_per_second: 20, packet_bytes: 1200, duration_seconds: 10}
  # Half of the tenants have allow lists. The server of each connection streams, so lost connection state shows as loss.
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 5000, packets_per_second: 0.5, server_packets_per_second: 10,
     packet_bytes: 200, duration_seconds: {kind: uniform, min: 10, max: 40}}

probes: {wait_interval: 50ms}

faults:
  random:
    - {roles: [controller], gap_seconds: &gap {kind: exponential, mean: 3, min: 0.5, max: 10},
       duration_seconds: &duration {kind: lognormal, median: 2.5, sigma: 0.8, min: 0.2, max: 10}, probability: 0.2, delay: 80ms}
    - {roles: [frontend], gap_seconds: *gap, duration_seconds: *duration, probability: 0.2, delay: 80ms}
    - {roles: [gateway], gap_seconds: {kind: uniform, min: 4, max: 12}, duration_seconds: *duration, probability: 0.2, delay: 80ms}
    - {roles: [simhost], gap_seconds: {kind: uniform, min: 10, max: 25}, duration_seconds: *duration, probability: 0.2, delay: 80ms}
    # Each of these is aimed at the source host of an offloaded flow, whose destination address is then reused.
    - &cut {roles: [host], kinds: [cut_control], reuse_address: true, gap_seconds: 0.3, duration_seconds: {kind: uniform, min: 2, max: 12}}
    - *cut
    - *cut
    - &any {roles: [host], reuse_address: true, gap_seconds: 0.3, duration_seconds: *duration, probability: 0.2, delay: 80ms}
    - *any
    - *any
