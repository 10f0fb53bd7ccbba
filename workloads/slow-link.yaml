# The reference rates with all hosts in one simulator, for fathom-bench link. --scale 0.0075 gives 1,500 hosts.
extends: reference.yaml
name: slow-link

cluster: {frontends: 3, gateways: 3, simhosts: 1}
bursts: []
windows: []
# A probe sends packets until its change takes effect, so the tenants' own traffic would grow with the delay.
probes: {boots: 0, revocations: 0, offloads: 0}
