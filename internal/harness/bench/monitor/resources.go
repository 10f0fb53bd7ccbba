package monitor

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

const resourceInterval = 2 * time.Second

// metricsClient bypasses any proxy.
var metricsClient = &http.Client{Transport: &http.Transport{}}

// The metrics of every process.
const (
	cpuMetric        = "process_cpu_seconds_total"
	residentMetric   = "process_resident_memory_bytes"
	goroutinesMetric = "go_goroutines"
	openFilesMetric  = "process_open_fds"
)

// usage is the resource use of one process.
type usage struct {
	time time.Time
	// metrics holds the process's unlabeled Prometheus metrics and its drop counters, by name and labels.
	metrics   map[string]float64
	diskBytes float64
}

// getIncrease returns the increase of the named counter since previous. A restarted process counts from 0.
func (u *usage) getIncrease(name string, previous *usage) float64 {
	if u.metrics[name] < previous.metrics[name] {
		return u.metrics[name]
	}
	return u.metrics[name] - previous.metrics[name]
}

// SampleResources measures each role, and the harness, until ctx ends.
// It also returns the increase of each drop counter, and the failovers from origin on. A new cluster gathers its
// leaders before that.
func SampleResources(
	ctx context.Context, cluster *target.Target, origin time.Time,
) ([]record.ResourceSample, []record.DropCount, record.Failovers) {
	processes := append(slices.Clone(cluster.Processes), inventory.Process{Role: record.HarnessRole})
	var samples []record.ResourceSample
	drops := dropTotals{}
	failovers := record.Failovers{}
	previous := measureAll(ctx, cluster, 0)
	for ctx.Err() == nil {
		now := history.Now() + int64(resourceInterval/2)
		first := len(samples)
		for index, use := range measureAll(ctx, cluster, resourceInterval) {
			// An inventory lists the processes of a role consecutively.
			role := string(processes[index].Role)
			if len(samples) == first || samples[len(samples)-1].Role != role {
				samples = append(samples, record.ResourceSample{Time: now, Role: role})
			}
			if use != nil {
				addUsage(&samples[len(samples)-1], use, previous[index])
				drops.addIncrease(processes[index].Name, use, cmp.Or(previous[index], use))
				if use.time.After(origin) {
					addFailovers(failovers, processes[index].Name, use, cmp.Or(previous[index], use))
				}
				previous[index] = use
			}
		}
		if ctx.Err() != nil {
			samples = samples[:first]
		}
	}
	return samples, drops.listCounts(cluster.Processes), failovers
}

// addUsage adds use to sample. previous is nil if the process has not answered before.
func addUsage(sample *record.ResourceSample, use, previous *usage) {
	sample.ProcessCount++
	sample.ResidentBytes += use.metrics[residentMetric]
	sample.MaxResidentBytes = max(sample.MaxResidentBytes, use.metrics[residentMetric])
	sample.Goroutines = max(sample.Goroutines, use.metrics[goroutinesMetric])
	sample.OpenFiles = max(sample.OpenFiles, use.metrics[openFilesMetric])
	sample.DiskBytes = max(sample.DiskBytes, use.diskBytes)
	if previous == nil {
		return
	}
	getIncrease := func(name string) float64 { return use.getIncrease(name, previous) }
	sample.Cores += getIncrease(cpuMetric) / use.time.Sub(previous.time).Seconds()
	sample.Frontend.Add(record.FrontendCounts{
		Entries:            use.metrics["fathom_frontend_ports"] + use.metrics["fathom_frontend_direct_rules"],
		MaxEntriesPerHost:  use.metrics["fathom_frontend_max_entries_per_host"],
		ReprogrammedHosts:  getIncrease("fathom_frontend_hosts_reprogrammed_total"),
		ReprogrammingBytes: getIncrease("fathom_frontend_reprogramming_bytes_total"),
		VersionMessages:    getIncrease("fathom_frontend_version_messages_total") + getIncrease("fathom_frontend_ticks_total"),
		SentBytes:          getIncrease("fathom_frontend_sent_bytes_total"),
	})
}

// measureAll returns the use of each process and then of the harness; nil for a process that did not answer. It spreads
// the requests over period, because simultaneous answers can overflow the network queue that API responses share.
func measureAll(ctx context.Context, cluster *target.Target, period time.Duration) []*usage {
	ctx, cancel := context.WithTimeout(ctx, 2*resourceInterval)
	defer cancel()
	uses := make([]*usage, len(cluster.Processes))
	var scrapers sync.WaitGroup
	for index, process := range cluster.Processes {
		scrapers.Go(func() {
			_ = notify.Sleep(ctx,
				period*time.Duration(index+1)/time.Duration(len(uses))) // fetch fails if ctx has ended.
			if metrics, err := Fetch(ctx, process, "/metrics"); err == nil {
				uses[index] = parseUsage(string(metrics))
				if process.DataDirectory != "" {
					uses[index].diskBytes = measureDirectory(filepath.Join(cluster.Directory, process.DataDirectory))
				}
			}
		})
	}
	scrapers.Wait()
	return append(uses, measureHarness())
}

func parseUsage(metrics string) *usage {
	use := &usage{time: time.Now(), metrics: map[string]float64{}}
	for line := range strings.Lines(metrics) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if !strings.ContainsAny(name, "#{") || dropMetricPattern.MatchString(name) {
			use.metrics[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return use
}

// measureDirectory returns the size of the files in directory; 0 if it is on another machine.
func measureDirectory(directory string) (bytes float64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.Name() == "recording": // A simulator's history belongs to the harness.
			return filepath.SkipDir
		default:
			if info, err := entry.Info(); err == nil {
				bytes += float64(info.Size())
			}
		}
		return nil
	})
	return bytes
}

func measureHarness() *usage {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	stat, err := process.Stat()
	if err != nil {
		return nil
	}
	openFileCount, _ := process.FileDescriptorsLen()
	return &usage{time: time.Now(), metrics: map[string]float64{
		cpuMetric: stat.CPUTime(), residentMetric: float64(stat.ResidentMemory()),
		goroutinesMetric: float64(runtime.NumGoroutine()), openFilesMetric: float64(openFileCount),
	}}
}

// DescribeMachine returns the processor and the memory of the local machine.
func DescribeMachine() string {
	description := fmt.Sprintf("%d cores", runtime.NumCPU())
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if processors, err := proc.CPUInfo(); err == nil && len(processors) > 0 {
			description += " of " + processors[0].ModelName
		}
	}
	return fmt.Sprintf("%s, %d GiB", description, GetMemoryBytes()>>30)
}

// GetMemoryBytes returns the size of the local machine's memory.
func GetMemoryBytes() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // It fails only for an invalid pointer.
	return int64(info.Totalram) * int64(info.Unit)
}

// SaveEndpoint stores the response of each process to a GET of urlPath as directory/NAME+suffix.
func SaveEndpoint(ctx context.Context, processes []inventory.Process, urlPath, directory, suffix string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	var group errgroup.Group
	for _, process := range processes {
		group.Go(func() error {
			content, err := Fetch(ctx, process, urlPath)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(directory, process.Name+suffix), content, 0o644)
		})
	}
	return group.Wait()
}

// Fetch returns the response of the process to a GET of urlPath.
func Fetch(ctx context.Context, process inventory.Process, urlPath string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+process.MetricsAddress.String()+urlPath,
		nil)
	if err != nil {
		return nil, err
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: GET %s: %s", process.Name, urlPath, response.Status)
	}
	return io.ReadAll(response.Body)
}
