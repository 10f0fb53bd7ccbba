# An all-to-all shuffle of 50 VMs that starts at one moment and ends before the run does, so that its rules expire.
extends: offload-reference.yaml
name: offload-shuffle

traffic:
  - {name: shuffle, pattern: all_to_all, tenant: batch, group_size: 50, flows: 2450, packets_per_second: 30, packet_bytes: 1200,
     heavy: true, start: 5s, end: 40s}
