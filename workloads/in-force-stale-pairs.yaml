# Both hosts of offloaded flows lose their sessions and keep forwarding, and then a rule denies those flows. Waits of their
# tenants must not succeed until the hosts return; all others must. The longest fault outlasts the sessions at the frontends.
# Ports are also bound to dead hosts.
extends: in-force-control.yaml
name: in-force-stale-pairs
duration: 30s

faults:
  timed:
    - {at: 1s, duration: 28s, kind: cut_control, role: host, count: 3, revoke_pair: true, cordon: true}
    - {at: 2s, duration: 8s, kind: cut_control, role: host, count: 3, revoke_pair: true, cordon: true}
    - {at: 12s, duration: 6s, kind: kill, role: host, count: 40}
