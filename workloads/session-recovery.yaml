# Hosts lose their sessions for 15 s. Their direct flows must stay direct when the sessions return.
extends: delayed-host.yaml
name: session-recovery

faults:
  timed: [{at: 2s, duration: 15s, kind: cut_control, role: host, all: true}]
