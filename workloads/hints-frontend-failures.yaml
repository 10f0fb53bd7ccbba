# The load of hints-stale-standby.yaml while frontends fail one after another and gateways stall. violation_count must be 0.
# Use --scale 1. Needs root.
extends: hints-stale-standby.yaml
name: hints-frontend-failures

cluster: {frontends: 3}

faults:
  timed: []
  random:
    - {roles: [frontend], kinds: [kill, stop, pause, partition], gap_seconds: {kind: uniform, min: 0.2, max: 2},
       duration_seconds: {kind: uniform, min: 0.3, max: 3}}
    - {roles: [frontend], kinds: [pause, delay, duplicate, loss], gap_seconds: {kind: uniform, min: 1, max: 4},
       duration_seconds: {kind: uniform, min: 0.1, max: 1.5}, probability: 0.4, delay: 250ms}
    - {roles: [gateway], kinds: [pause], gap_seconds: {kind: uniform, min: 0.5, max: 3}, duration_seconds: {kind: uniform, min: 0.1, max: 0.8}}
    - {roles: [host], kinds: [cut_control, kill, rollback], reuse_address: true, gap_seconds: 1, duration_seconds: {kind: uniform, min: 0.5, max: 3}}
