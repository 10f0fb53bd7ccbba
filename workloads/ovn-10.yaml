# The topology of the OVN comparison with 10 hosts of 50 ports.
extends: ovn-50.yaml
name: ovn-10

fleet: {hosts: 10}
