# As in-force-stale-pairs.yaml, but each frontend restarts before the revocations, so that none knows the hosts' direct rules.
extends: in-force-control.yaml
name: in-force-untracked-hosts
duration: 30s

faults:
  timed:
    - {at: 1s, duration: 28s, kind: cut_control, role: host, count: 4, revoke_pair: true, cordon: true}
    - {at: 2s, duration: 200ms, kind: kill, role: frontend, index: 1}
    - {at: 5s, duration: 200ms, kind: kill, role: frontend, index: 2}
