# The reference workload without the immediate reuse of addresses, for tests of the change rate. At a small --scale and a
# high --change-rate, the generator of reference.yaml waits in chains of deletions and creations that share one address.
extends: reference.yaml
name: late-reuse
addresses: {reuse: last}
