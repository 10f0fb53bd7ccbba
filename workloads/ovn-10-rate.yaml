# The change rate in the OVN comparison with 10 hosts.
extends: ovn-50-rate.yaml
name: ovn-10-rate

fleet: {hosts: 10}
