# One frontend with as many hosts as it has in the full fleet. Use --scale 0.0335 for 6,700 hosts, and
# --argument frontend=--version-interval=100ms or frontend=--version-transport=tls to compare settings.
extends: reference.yaml
name: one-frontend

cluster: {frontends: 1, hosts_per_frontend: 15000}
