#!/usr/bin/env bash
# Measures the throughput of up to 15 controllers that have one core each, on a machine of 32 cores. The generator has
# cores 20 to 31, and the other processes 15 to 19. Read the highest figure "saved".
# Usage: workloads/controller-scaling.sh CONTROLLER_COUNT RATE,... [FLAGS OF fathom-bench load]
set -eu
export FATHOM=$PWD/bin/fathom
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cat >"$directory/pinned-fathom" <<'END'
#!/usr/bin/env bash
cores=15-19
if [[ $* =~ --credentials\ controller-([0-9]+) ]]; then cores=$((BASH_REMATCH[1] - 1)); fi
exec taskset --cpu-list "$cores" "$FATHOM" "$@"
END
chmod +x "$directory/pinned-fathom"
taskset --cpu-list 20-31 bin/fathom-bench load --fathom "$directory/pinned-fathom" --output-dir "$directory/output" \
	--controllers "$1" --hosts 20000 --connected-hosts 100 --ports 200000 --duration 4s --rates "$2" "${@:3}"
