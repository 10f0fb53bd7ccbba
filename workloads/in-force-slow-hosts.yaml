# Every update takes 100 ms to reach its host, while the servers and the tenants' packets are quick. A wait must still follow
# the hosts' acknowledgements of changed ports and of withdrawn direct rules.
extends: in-force-control.yaml
name: in-force-slow-hosts

faults:
  timed: [{at: 0s, duration: 20s, kind: delay, delay: 100ms, role: simhost, all: true, peers: [frontend]}]
