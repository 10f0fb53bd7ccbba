# All controllers are killed and started again at once.
extends: reconnect.yaml
name: restart-controllers

# Clients retry through the outage, so writes_unavailable_ms is its length.
changes: {timeout: 45s}

faults:
  timed:
    - {at: 5s, kind: kill, role: controller, all: true, duration: 1ms}
