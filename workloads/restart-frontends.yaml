# All frontends are killed and started again at once.
extends: reconnect.yaml
name: restart-frontends

faults:
  timed:
    - {at: 5s, kind: kill, role: frontend, all: true, duration: 1ms}
