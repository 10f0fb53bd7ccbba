# Every host's control connection is silent for 10 s. Later every agent crashes, and all reconnect at the same moment.
extends: failover.yaml
name: reconnect
duration: 45s
bursts: []

faults:
  timed:
    - {at: 5s, kind: cut_control, role: host, all: true, duration: 10s}
    - {at: 20s, kind: kill, role: host, all: true, duration: 1ms}

windows:
  - {name: recovered, start: 30s, end: 45s}
