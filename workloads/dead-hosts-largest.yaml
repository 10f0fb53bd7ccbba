# 0.1% of the hosts, all with a port of the largest tenant, are dead and not fenced for the whole run. No port is bound to
# them any more, so no wait should depend on them. Use --scale 0.02 on 6 cores, or 0.1 on 32.
extends: gray-control.yaml
name: dead-hosts-largest

faults:
  timed: [{at: 0s, duration: 20s, kind: kill, role: host, count: 200, tenant: largest, cordon: true}]
