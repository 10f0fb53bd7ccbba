# A quarter of the hosts share a simulator that has less CPU time than it needs. Read failovers.host_moves. Use --scale 0.015.
extends: gray-control.yaml
name: starved-hosts
cluster: {simhosts: 4}
faults:
  timed: [{at: 2s, duration: 16s, kind: slow_cpu, cpu_share: 0.05, role: simhost, index: 1}]
