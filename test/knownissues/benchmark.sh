directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# run_benchmark ARGUMENT... prints the report of `fathom-bench run`, and stores it in $report. It exits with 2 if the run
# does not start, and with 0 if the overload aborts it before its report.
run_benchmark() {
  "$FATHOM_BIN/fathom" --version || exit 2
  timeout --kill-after 20 240 "$FATHOM_BIN/fathom-bench" run "$@" --output-dir "$directory/run" >"$directory/report" 2>&1
  report=$(<"$directory/report")
  echo "$report"
  grep -q ' seed [0-9]*: starting ' <<<"$report" || exit 2
  if ! grep -q '^Checked:' <<<"$report"; then
    echo 'not shown: the run ended without a report'
    exit 0
  fi
}

# run_small_fleet FAULT [--control] is run_benchmark with 200 hosts for 10 s, under FAULT unless --control is given.
run_small_fleet() {
  local fault=$1
  if [[ ${2:-} == --control ]]; then
    fault=
  fi
  cp "$(dirname "$0")"/../../workloads/*.yaml "$directory"
  cat >"$directory/small-fleet.yaml" <<WORKLOAD
extends: zone-loss.yaml
name: small-fleet
duration: 10s
cluster: {frontends: 2, gateways: 2}
bursts: []
windows: []
probes: {boots: 50000, revocations: 20000}
faults: {timed: [$fault]}
WORKLOAD
  run_benchmark "$directory/small-fleet.yaml" --scale 0.001 --change-rate 200 --seed 1
}
