# The rules use the job names of prometheus.yaml. docs/troubleshooting.md says what to do about each symptom.
groups:
  - name: fathom
    rules:
      - alert: FathomProcessDown
        expr: up{job=~"fathom-(controller|frontend|gateway)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer."
      - alert: FathomAgentDown
        expr: up{job="fathom-agent"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} does not answer. While it is stopped, its guests have no network."
      - alert: FathomRoleDown
        expr: max by (job) (up{job=~"fathom-(controller|frontend|gateway)"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No process of {{ $labels.job }} answers."
      - alert: FathomShardUnavailable
        expr: max by (shard) (fathom_raft_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its writes are refused. `fathom status` gives the reason."
      - alert: FathomControllerStale
        expr: fathom_controller_staleness_seconds > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} has no contact with a quorum of some shard."
      - alert: FathomStorageFailure
        expr: increase(fathom_raft_storage_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Controller {{ $labels.instance }} failed to write to its disk."
      - alert: FathomSlowDisk
        expr: histogram_quantile(0.99, rate(fathom_raft_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A log sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }} at p99."
      - alert: FathomFrequentElections
        expr: >-
          sum by (shard) (changes(fathom_raft_leader[15m])) / 2 > 20
          or sum(increase(fathom_raft_elections_won_total[15m])) / count(count by (shard) (fathom_raft_leader)) > 20
        labels: {severity: warning}
        annotations:
          summary: "{{ with $labels.shard }}Shard {{ . }}{{ else }}The average shard{{ end }} had more than 20 elections in 15 minutes."
      - alert: FathomWritesFailing
        expr: sum by (outcome, code) (rate(fathom_controller_failed_writes_total{outcome!="refused", code!="resource_exhausted"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Valid writes fail with {{ $labels.code }} and the outcome {{ $labels.outcome }}."
      - alert: FathomControllerOverloaded
        expr: fathom_controller_write_share < 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} limits the writes of its most expensive tenants. `fathom usage list` names them."
      - alert: FathomReplicaStale
        expr: fathom_replica_staleness_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} is not following the feed."
      - alert: FathomReplicasLagging
        expr: max(fathom_controller_replica_lag_seconds) > 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Most frontends or gateways lag by {{ $value | humanizeDuration }}, so changes are late and writes are throttled."
      - alert: FathomTicksMissed
        expr: rate(fathom_frontend_datagram_timeouts_total[5m]) > 0.05 * rate(fathom_frontend_ticks_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Hosts of {{ $labels.instance }} miss their ticks, so versions are late. Check UDP between frontends and hosts."
      - alert: FathomHostsDisconnected
        expr: sum(fathom_frontend_sessions) < 0.99 * max(fathom_controller_hosts - fathom_controller_fenced_hosts)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the hosts that are not fenced have no session, and apply no changes."
      # This needs no metrics of agents, so it also finds a host that Prometheus does not scrape.
      - alert: FathomSessionsMissing
        expr: max(fathom_controller_hosts - fathom_controller_fenced_hosts) - sum(fathom_frontend_sessions) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Hosts that are not fenced and have no session: {{ $value }}. `fathom host list` names them."
      - alert: FathomFenceUnconfirmed
        expr: max(fathom_controller_unconfirmed_fences) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Fenced hosts that waits still count: {{ $value }}. Run `fathom host fence NAME --stopped` for each that is shut down."
      - alert: FathomAgentWithoutSession
        expr: fathom_agent_session_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.instance }} has no session with a frontend, and applies no changes. Its /readyz gives the cause."
      - alert: FathomContainedError
        expr: increase(fathom_contained_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has limited an internal error to one tenant or shard. `fathom status` names it."
      - alert: FathomReplicaStopped
        expr: fathom_raft_stopped_index > 0
        labels: {severity: critical}
        annotations:
          summary: "An internal error has stopped shard {{ $labels.shard }} on {{ $labels.instance }}. `fathom status` names it."
      - alert: FathomGatewayBusy
        expr: fathom_gateway_load_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its capacity."
      - alert: FathomGatewayOverloaded
        expr: rate(fathom_gateway_dropped_packets_total{reason="overload"}[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} drops packets of its heaviest tenants. `fathom drop list` names them."
      - alert: FathomGatewayLacksNames
        expr: rate(fathom_gateway_name_answers_total{status="unavailable"}[5m]) > 0 and on (instance) fathom_gateway_shards_without_names > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot resolve names. It loads them from a controller or another gateway."
      # An unhealthy guest is its tenant's concern, and a silent host the operator's.
      - alert: FathomBackendHostsSilent
        expr: fathom_gateway_marked_backends{mark="silent"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} gets no answer from the hosts of {{ $value }} load balancer backends."
      - alert: FathomGatewayWatchesManyBackends
        expr: fathom_gateway_backend_watch_usage_ratio > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} is near the limit beyond which it does not avoid the backends of dead hosts."
      - alert: FathomGatewayLosesPackets
        expr: sum by (reason) (rate(fathom_gateway_dropped_packets_total{reason=~"hold_overflow|hold_timeout|hop_limit|socket_overflow|send_error|unknown_key"}[1m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateways drop packets with the reason {{ $labels.reason }}."
      - alert: FathomAgentLosesPackets
        expr: sum by (reason) (rate(fathom_agent_dropped_packets_total{reason=~"hold_overflow|hold_timeout|hop_limit|socket_overflow|send_error|unknown_key|no_gateway"}[1m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Hosts drop packets with the reason {{ $labels.reason }}."
      - alert: FathomUnderlayFault
        expr: fathom_agent_underlay_fault == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Host {{ $labels.instance }} has the underlay fault {{ $labels.fault }}."
      - alert: FathomAgentWithoutGateway
        expr: fathom_agent_working_gateways == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Host {{ $labels.instance }} reaches no gateway."
      # A daemon renews at 60% of the lifetime at the latest. Lower the threshold if --certificate-lifetime is below a year.
      - alert: FathomCertificateExpiring
        expr: fathom_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has not renewed itself, and expires in {{ $value | humanizeDuration }}. The daemon's log has the cause."
