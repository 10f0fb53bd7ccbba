# For five seconds the change rate is 300 times the reference: 150,000 a second at scale 0.1, the
# scale that this file is sized for. Changes may be refused then; afterwards the promises must hold.
extends: reference.yaml
name: overload-fleet
duration: 30s

# With immediate reuse each boot waits for a deletion, and those chains would throttle the load in the harness.
addresses: {reuse: last}
changes:
  timeout: 1s
  surges:
    - {start: 5s, end: 10s, factor: 300}
bursts: []

windows:
  - {name: overload, start: 5s, end: 10s}
  - {name: recovered, start: 15s, end: 30s}
latency_promises: {window: recovered}
