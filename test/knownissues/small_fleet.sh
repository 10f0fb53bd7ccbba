# run_small_fleet FAULT [--control] runs 200 hosts for 10 s, under FAULT unless --control is given.
# It prints the report, and stores it in $report.
run_small_fleet() {
  local fault=$1 directory
  if [[ ${2:-} == --control ]]; then
    fault=
  fi
  directory=$(mktemp -d)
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
  report=$("$FATHOM_BIN/fathom-bench" run "$directory/small-fleet.yaml" --scale 0.001 --change-rate 200 --seed 1 \
    --output-dir "$directory/run")
  rm -rf "$directory"
  echo "$report"
  grep -q '^boot_ms' <<<"$report" || exit 2
}
