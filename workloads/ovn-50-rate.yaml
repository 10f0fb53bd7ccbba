# The change rate in the OVN comparison (journal/measurements/ovn-comparison.md). Raise --change-rate until the run fails.
# Half of the changes are in the large tenant. There are enough ports for one to exist for 2 s on average
# at 30,000 changes/s, so that a creation and its deletion do not cancel out before they reach a host.
extends: ovn-50.yaml
name: ovn-50-rate

fleet: {ports: 40000}
tenants:
  named:
    - {name: large, ports: 20000, change_share: 0.5, max_writes_per_second: 100000}
  sizes: 2000

changes: {rate: 20000, zipf_exponent: 0}

probes: {interval: 5ms}
