# Every host's control connection goes silent, and all hosts reconnect at the same moment.
extends: failover.yaml
name: reconnect
duration: 45s
bursts: []

faults:
  timed:
    - {at: 5s, kind: cut_control, role: host, all: true, duration: 10s}

windows:
  - {name: recovered, start: 30s, end: 45s}
latency_promises: {window: recovered}
