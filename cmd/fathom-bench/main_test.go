package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/record"
)

// binaryDirectory holds fathom and fathom-bench, built by TestMain.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	binaryDirectory, err = os.MkdirTemp("", "fathom-bench-test")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	if output, err := exec.Command("go", "build", "-o", binaryDirectory, ".", "../fathom").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

// runBench returns the output and the exit code of fathom-bench.
func runBench(t *testing.T, arguments ...string) (stdout []byte, stderr string, exitCode int) {
	t.Helper()
	var errorOutput bytes.Buffer
	command := exec.Command(filepath.Join(binaryDirectory, "fathom-bench"), arguments...)
	command.Stderr = &errorOutput
	stdout, err := command.Output()
	require.NotNil(t, command.ProcessState, err)
	return stdout, errorOutput.String(), command.ProcessState.ExitCode()
}

// result is the part of the JSON output that the tests read.
type result struct {
	analysis.Figures
	Passed         bool
	ViolationCount int `json:"violation_count"`
	DeliveryCount  int `json:"delivery_count"`
	Violations     []struct{ Description string }
	Exemptions     map[string]int
	Faults         []analysis.Recovery
	Calls          []record.CallCounts
	Failovers      record.Failovers
	Underlay       record.Underlay
	Classes        map[string]analysis.TrafficFigures `json:"traffic_classes"`
	WaitCount      int                                `json:"wait_count"`
	FanOut         analysis.FanOut                    `json:"fan_out"`
}

// runAndCheck requires a run without violations. It does not require a pass, which depends on the machine's load.
func runAndCheck(t *testing.T, arguments ...string) (result, []byte) {
	t.Helper()
	stdout, stderr, exitCode := runBench(t, append(arguments, "-o", "json")...)
	var decoded result
	require.NoError(t, json.Unmarshal(stdout, &decoded), stderr)
	require.Zero(t, decoded.ViolationCount, "%v\n%s", decoded.Violations, stderr)
	require.Positive(t, decoded.DeliveryCount)
	require.Equal(t, map[bool]int{true: 0, false: exitFailedRun}[decoded.Passed], exitCode)
	return decoded, stdout
}

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func skipWithoutTUNDevice(t *testing.T) {
	device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("needs a TUN device: %v", err)
	}
	require.NoError(t, device.Close())
}

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	skipWithoutTUNDevice(t)
	directory := t.TempDir()
	decoded, _ := runAndCheck(t, "run", "../../workloads/faults.yaml", "--scale", "0.002", "--duration", "12s",
		"--output-dir", directory)
	require.Greater(t, len(decoded.Faults), 5)
	require.Positive(t, decoded.WaitCount)
	run, err := record.Load(directory)
	require.NoError(t, err)
	require.Empty(t, run.Failures, "seed %d", run.Seed)
}

// startLayout starts a cluster from the scripts that layout writes, with loopback addresses for machines.
func startLayout(t *testing.T) (directory string) {
	directory, scripts := writeLayout(t)
	// The second execution of a script finds its processes running.
	runScripts(t, append(scripts, scripts...)...)
	return directory
}

// writeLayout returns the start scripts of the servers and of the simulators. Their processes end with the test.
func writeLayout(t *testing.T) (directory string, scripts []string) {
	directory = filepath.Join(t.TempDir(), "cluster with spaces")
	network := fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(255))
	machines := writeFile(t, fmt.Sprintf(`hosts: 100
machines:
  - {address: %[1]s.1, zone: east, roles: [controller, frontend, gateway]}
  - {address: %[1]s.2, zone: west, roles: [Simhost, simhost]}`, network))
	_, stderr, exitCode := runBench(t, "layout", machines, directory)
	require.Zero(t, exitCode, stderr)
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*.pid"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			if pid, err := strconv.Atoi(strings.TrimSpace(string(content))); err == nil {
				require.NoError(t, syscall.Kill(pid, syscall.SIGKILL), path)
				// The lock is released when the process has exited.
				require.NoError(t, exec.Command("flock", strings.TrimSuffix(path, ".pid")+".lock", "true").Run())
			}
		}
	})
	scripts, err := filepath.Glob(filepath.Join(directory, "start", "*.sh"))
	require.NoError(t, err)
	require.Len(t, scripts, 2)
	return directory, scripts
}

func runScripts(t *testing.T, scripts ...string) {
	for _, script := range scripts {
		command := exec.Command(script)
		command.Env = append(os.Environ(), "FATHOM="+filepath.Join(binaryDirectory, "fathom"))
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
}

func TestRunOnExistingClusterAndCheckAgain(t *testing.T) {
	cluster := startLayout(t)
	directory := t.TempDir()
	_, stderr, _ := runBench(t, "run", "../../workloads/failover.yaml", "--scale", "0.0005", "--cluster", cluster,
		"--output-dir", directory)
	require.Contains(t, stderr, "kill of a controller needs a local cluster")

	// This run has so few changes that, at the reference workload's share, often none would wait.
	reference, err := os.ReadFile("../../workloads/reference.yaml")
	require.NoError(t, err)
	workloadPath := filepath.Join(t.TempDir(), "reference.yaml")
	reference = regexp.MustCompile(`wait_share: [\d.]+`).ReplaceAll(reference, []byte("wait_share: 1"))
	require.NoError(t, os.WriteFile(workloadPath, reference, 0o600))
	decoded, output := runAndCheck(t, "run", workloadPath, "--scale", "0.0005", "--duration", "3s",
		"--cluster", cluster, "--output-dir", directory)
	for _, name := range analysis.FigureNames {
		if name != analysis.FigurePublicAddress { // The workload has no outside.
			require.Greater(t, decoded.Get(name).Count, decoded.Get(name).InfiniteCount, name)
		}
	}
	require.Len(t, decoded.Underlay.Machines, 2)
	require.Positive(t, decoded.Underlay.RoundTrip.Count)
	require.Len(t, decoded.Failovers, 3)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(output, &fields))
	for _, name := range []string{
		"host_count", "port_count", "tenant_count", "changes_per_second", "transition_loss_count", "gateway_byte_share",
	} {
		require.Contains(t, fields, name)
	}
	require.FileExists(t, filepath.Join(directory, "latency.svg"))
	_, repeatedOutput := runAndCheck(t, "check", directory)
	require.JSONEq(t, string(output), string(repeatedOutput))
	verdict, stderr, exitCode := runBench(t, "check", filepath.Join(directory, record.HistoryDirectoryName))
	require.Zero(t, exitCode, stderr)
	require.Contains(t, string(verdict), fmt.Sprintf(" %d deliveries", decoded.DeliveryCount))
	require.Positive(t, decoded.FanOut.Full.EntryCount)

	run, err := record.Load(directory)
	require.NoError(t, err)
	declare := func(target string) string {
		return writeFile(t, fmt.Sprintf("faults: [{kind: pause, targets: [%s], start: %d, end: %d}]", target,
			run.StartTime/1e9+1, run.StartTime/1e9+2))
	}
	for _, target := range []string{"frontend-1", "gateway-1"} {
		declared, _ := runAndCheck(t, "check", directory, "--faults", declare(target))
		require.Len(t, declared.Faults, 1)
		require.Equal(t, target, declared.Faults[0].Targets)
	}
	page, err := os.ReadFile(filepath.Join(directory, "report.html"))
	require.NoError(t, err)
	require.Contains(t, string(page), "<td>gateway-1</td>")
	_, stderr, _ = runBench(t, "check", directory, "--faults", declare("router-1"))
	require.Contains(t, stderr, `faults[0].targets: "router-1"`)
}

// everyFeatureWorkload uses the features that the reference workload does not.
const everyFeatureWorkload = `format_version: 1
name: every-feature
duration: 3s
warmup: 2s
fleet: {hosts: 100, ports: 600, tenants: 11}
tenants:
  named:
    - {name: wide, ports: 100, firewall_rules: 2100, max_rules: 2100, rule_width: {prefixes: 4, port_ranges: 4, tags: 2},
       change_share: 0.3, allow_list: true,
       calls: [{kind: update_rule, rate: 2, operations: 10}, {kind: dry_run, rate: 2, operations: 10},
               {kind: wait, rate: 2}, {kind: list_flows, rate: 2}]}
  sizes: 50
policy: {allow_list_share: 0.5}
transient_tenants: [{count: 2, end: 200ms, ports: 5, lifetime: 2500ms}]
changes: {rate: 100, mix: {boot: 1, delete: 1, firewall: 1, route: 1, tag: 1}, active_flow_share: 0.2}
bursts: [{tenant: wide, duration: 1s, ports: 20, batch_size: 10, concurrent_calls: true, delete_duration: 1s}]
traffic:
  - &class {name: routed, pattern: routed, flows: 20, packets_per_second: 5, packet_bytes: 200}
  - {<<: *class, name: forged, pattern: forged}
  - {<<: *class, name: tcp, pattern: random_pairs, protocol: tcp, server_packets_per_second: 5}
probes: {boots: 20, wait_share: 0.1}
`

func TestTwoGeneratorsMakeOneRun(t *testing.T) {
	directory := t.TempDir()
	arguments := []string{
		"run", writeFile(t, everyFeatureWorkload), "--cluster", startLayout(t), "--seed", "1", "--output-dir", directory,
	}
	var generators sync.WaitGroup
	for _, share := range []string{"2/2", "1/2"} {
		generators.Go(func() {
			_, stderr, exitCode := runBench(t, append(slices.Clone(arguments), "--generator", share)...)
			assert.Zero(t, exitCode, stderr)
		})
	}
	generators.Wait()
	decoded, _ := runAndCheck(t, "check", directory)
	require.Equal(t, 20, decoded.Boot.Count)
	require.InDelta(t, 340, decoded.Write.Count, 50)
	require.Zero(t, decoded.Write.InfiniteCount)
	require.Greater(t, decoded.InForce.Count, decoded.InForce.InfiniteCount)
	require.Len(t, decoded.Calls, 4)
	for _, calls := range decoded.Calls {
		require.Positive(t, calls.SuccessCount, "%+v", calls)
	}
	for _, name := range []string{"routed", "tcp"} {
		require.InDelta(t, 0.65, decoded.Classes[name].DeliveredShare, 0.34, "changes deny some flows of class %s", name)
	}
	require.Less(t, decoded.Classes["forged"].DeliveredShare, 0.2,
		"only a forwarding port may send from another address")
}

func TestBadInputIsRefused(t *testing.T) {
	const reference = "../../workloads/reference.yaml"
	absent := filepath.Join(t.TempDir(), "absent")
	for expected, arguments := range map[string][]string{
		`--scale: "0" must be positive`:  {"run", reference, "--scale", "0"},
		"--start-time: 5 must be within": {"run", reference, "--start-time", "5"},
		"needs --cluster and --seed":     {"run", reference, "--generator", "1/2"},
		`"3/2" must be K/N`:              {"run", reference, "--generator", "3/2"},
		"no tenant has heavy":            {"compare", reference},
		"must be table or json":          {"run", reference, "-o", "xml"},
		"is not empty":                   {"run", reference, "--output-dir", binaryDirectory},
		"no cluster in directory":        {"run", reference, "--cluster", absent, "--output-dir", absent},
		"run.json":                       {"check", absent},
		"none has the role frontend": {
			"layout", writeFile(t, "machines: [{address: 127.0.0.1, roles: [controller]}]"), absent,
		},
		`machines[0].roles: "router"`: {
			"layout", writeFile(t, "machines: [{address: 127.0.0.1, roles: [router]}]"), absent,
		},
		`machines[0].address: "0.0.0.0"`: {"layout", writeFile(t, "machines: [{address: 0.0.0.0}]"), absent},
	} {
		_, stderr, exitCode := runBench(t, arguments...)
		require.Contains(t, stderr, expected)
		require.Equal(t, exitError, exitCode)
		require.NoDirExists(t, absent)
	}
}
