package bench

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	maxLayoutHosts     = 2_000_000
	maxLayoutProcesses = 5000
	// minRacksPerSimhost makes the racks of a small fleet small, so that its hosts still spread over the frontends.
	minRacksPerSimhost = 16
)

// scriptHeader starts those processes of a machine that are not running, or only the named ones.
const scriptHeader = `#!/bin/sh
# Usage: %s [PROCESS...]
# Starts the Fathom processes of this machine, or only the named ones, unless they are running.
# FATHOM is the binary (default: fathom in PATH), and FATHOM_BENCH that of the UDP probe (default:
# $FATHOM-bench). FATHOM_DATA and FATHOM_LOGS are the directories for data and for logs and pid files
# (default: data and logs in the cluster directory).
set -eu
cd "$(dirname "$0")/.."
fathom=${FATHOM:-fathom}
data=${FATHOM_DATA:-data}
logs=${FATHOM_LOGS:-logs}
selected=$*
mkdir -p "$data" "$logs"

start_process() {
	name=$1
	shift
	case " ${selected:-$name} " in *" $name "*) ;; *) return ;; esac
	# The process inherits the lock, and so holds it until it exits.
	(
		flock -n 9 || exit 0
		setsid "$@" >>"$logs/$name.log" 2>&1 </dev/null &
		echo $! >"$logs/$name.pid"
	) 9>"$logs/$name.lock"
}

`

// machineList is the input of WriteLayout.
type machineList struct {
	Hosts        int `yaml:"hosts"`
	TenantShards int `yaml:"tenant_shards"`
	Machines     []struct {
		Address netip.Addr `yaml:"address"`
		// Zone is the failure domain. Without it, the processes of each role take three zones in turn.
		Zone string `yaml:"zone"`
		// Roles has one element per process; a role may repeat.
		Roles []workload.Keyword `yaml:"roles"`
	} `yaml:"machines"`
	Arguments map[workload.Keyword][]string `yaml:"arguments"`
}

// WriteLayout reads the list of machines at path, and writes a cluster directory for them: credentials,
// client.yaml, the inventory, and start/ADDRESS.sh for each machine. It contacts no machine.
func WriteLayout(path, directory string) (*inventory.Inventory, error) {
	var list machineList
	if err := errors.Join(workload.DecodeFile(path, &list), requireEmptyDirectory("dir", directory)); err != nil {
		return nil, err
	}
	layout, err := list.convert()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	cluster, err := inventory.Create(directory, layout)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(filepath.Join(directory, "start"), 0o755); err != nil {
		return nil, err
	}
	for _, machine := range list.Machines {
		name := filepath.Join("start", machine.Address.String()+".sh")
		script := fmt.Sprintf(scriptHeader, name)
		for _, process := range cluster.Processes {
			if process.IP == machine.Address {
				script += formatStartCommand(process)
			}
		}
		script += formatProbeCommand(machine.Address, cluster.ListMachines())
		if err := os.WriteFile(filepath.Join(directory, name), []byte(script), 0o755); err != nil {
			return nil, err
		}
	}
	return cluster, nil
}

func (l machineList) convert() (inventory.Layout, error) {
	layout := inventory.Layout{
		Zones:     map[netip.Addr]string{},
		Addresses: map[inventory.Role][]netip.Addr{},
		HostCount: l.Hosts, TenantShardCount: l.TenantShards, ExtraArguments: convertArguments(l.Arguments),
	}
	for role := range layout.ExtraArguments {
		if !slices.Contains(inventory.Roles, role) {
			return layout, fmt.Errorf("arguments: %q must be one of %v", role, inventory.Roles)
		}
	}
	processCount := 0
	for index, machine := range l.Machines {
		if !machine.Address.Is4() || machine.Address.IsUnspecified() {
			return layout, fmt.Errorf("machines[%d].address: %q must be an IPv4 address of the machine", index,
				machine.Address)
		}
		if (machine.Zone == "") != (l.Machines[0].Zone == "") {
			return layout, fmt.Errorf("machines[%d].zone: %q must be set for all machines or for none", index,
				machine.Zone)
		}
		layout.Zones[machine.Address] = strings.TrimSpace(machine.Zone)
		for _, role := range machine.Roles {
			if !slices.Contains(inventory.Roles, inventory.Role(role)) {
				return layout, fmt.Errorf("machines[%d].roles: %q must be one of %v", index, role, inventory.Roles)
			}
			layout.Addresses[inventory.Role(role)] = append(layout.Addresses[inventory.Role(role)], machine.Address)
		}
		processCount += len(machine.Roles)
	}
	for _, role := range inventory.Roles {
		if len(layout.Addresses[role]) == 0 {
			return layout, fmt.Errorf("machines: none has the role %s", role)
		}
	}
	if processCount > maxLayoutProcesses {
		return layout, fmt.Errorf("machines: %d processes exceed the limit of %d", processCount, maxLayoutProcesses)
	}
	simhostCount := len(layout.Addresses[inventory.Simhost])
	if l.Hosts < simhostCount || l.Hosts > maxLayoutHosts {
		return layout, fmt.Errorf("hosts: %d must be between %d and %d", l.Hosts, simhostCount, maxLayoutHosts)
	}
	// The flag comes first, so that the same flag in arguments replaces it.
	layout.ExtraArguments[inventory.Simhost] = slices.Insert(layout.ExtraArguments[inventory.Simhost], 0,
		"--rack-count", strconv.Itoa(countRacks(l.Hosts, simhostCount)))
	return layout, nil
}

// countRacks returns the number of racks for hostCount hosts. Hosts join them in turn, so that each rack spans
// simulators, and a relayed tick crosses the network as it does between real hosts.
func countRacks(hostCount, simhostCount int) int {
	fullRackCount := (hostCount + sessiontick.MaxMemberCount - 1) / sessiontick.MaxMemberCount
	return max(fullRackCount, min(minRacksPerSimhost*simhostCount, hostCount/2))
}

func formatStartCommand(process inventory.Process) string {
	words := []string{"start_process", process.Name, `"$fathom"`}
	for _, argument := range process.Arguments {
		if argument != "" && argument == process.DataDirectory {
			words = append(words, `"$data"/`+process.Name)
		} else {
			words = append(words, "'"+strings.ReplaceAll(argument, "'", `'\''`)+"'")
		}
	}
	return strings.Join(words, " ") + "\n"
}

func formatProbeCommand(address netip.Addr, machines []netip.Addr) string {
	if len(machines) < 2 || !slices.Contains(machines, address) {
		return ""
	}
	command := fmt.Sprintf(`start_process probe-%s "${FATHOM_BENCH:-$fathom-bench}" probe %[1]s`, address)
	for _, machine := range machines {
		if machine != address {
			command += " " + machine.String()
		}
	}
	return command + "\n"
}
