# For ten seconds all tenants make 20 times their changes, on one machine of 32 cores at --scale 0.02: 100,000 a second with
# --change-rate 5000, and 300,000 with 15000. Changes may be refused then. Two seconds later the promises must hold.
extends: late-reuse.yaml
name: surge
duration: 18s

changes:
  timeout: 1s
  surges:
    - {start: 2s, end: 12s, factor: 20}
bursts: []

windows:
  - {name: overload, start: 2s, end: 12s}
  - {name: recovered, start: 14s, end: 18s}
latency_promises: {window: recovered}
