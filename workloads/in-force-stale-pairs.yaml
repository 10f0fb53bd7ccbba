# Both hosts of offloaded flows lose their sessions and keep forwarding, and then a rule denies those flows. Waits of their
# tenants must not succeed until the hosts return; all others must.
extends: in-force-control.yaml
name: in-force-stale-pairs

faults:
  timed:
    - {at: 1s, duration: 8s, kind: cut_control, role: host, count: 3, revoke_pair: true, cordon: true}
    - {at: 11s, duration: 8s, kind: cut_control, role: host, count: 3, revoke_pair: true, cordon: true}
