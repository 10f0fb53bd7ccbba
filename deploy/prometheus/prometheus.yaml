# The targets are the machines of the example in docs/deploy.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: fathom-controller
    static_configs:
      - targets: ["192.0.2.11:7449", "192.0.2.12:7449", "192.0.2.13:7449", "192.0.2.14:7449", "192.0.2.15:7449"]
  - job_name: fathom-frontend
    static_configs:
      - targets: ["192.0.2.21:7459", "192.0.2.22:7459"]
  - job_name: fathom-gateway
    static_configs:
      - targets: ["192.0.2.31:7469", "192.0.2.32:7469"]
  - job_name: fathom-agent
    static_configs:
      - targets: ["192.0.2.101:7479", "192.0.2.102:7479"]
