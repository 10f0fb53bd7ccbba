// Command jobs runs make targets at the same time, each on its own cores.
//
// Usage: jobs TARGET:WEIGHT...
//
// A daemon without CPU time has failed in the eyes of its peers, so tests of real clusters must not share cores with
// tests that use all that they get. If the machine has too few cores to divide, the targets run one after another.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// minJobCoreCount is the size of the smallest machine that the tests support.
const minJobCoreCount = 2

type job struct {
	target string
	weight int
	cores  []string
}

func main() {
	if err := runJobs(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runJobs(arguments []string) error {
	jobs, err := parseJobs(arguments)
	if err != nil {
		return err
	}
	cores, err := listCores()
	if err != nil {
		return err
	}
	isConcurrent := assignCores(jobs, cores)
	errs := make([]error, len(jobs))
	var running sync.WaitGroup
	for index, current := range jobs {
		running.Go(func() { errs[index] = current.run() })
		if !isConcurrent {
			running.Wait()
		}
	}
	running.Wait()
	return errors.Join(errs...)
}

func parseJobs(arguments []string) (jobs []job, err error) {
	for _, argument := range arguments {
		target, weightText, _ := strings.Cut(argument, ":")
		weight, err := strconv.Atoi(weightText)
		if err != nil || weight < 1 {
			return nil, fmt.Errorf("argument %q: expected TARGET:WEIGHT with a positive weight", argument)
		}
		jobs = append(jobs, job{target: target, weight: weight})
	}
	return jobs, nil
}

// listCores returns the cores that this process may use. A CPU quota, which GOMAXPROCS reflects, shortens the list.
func listCores() (cores []string, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	for core := 0; len(cores) < min(allowed.Count(), runtime.GOMAXPROCS(0)); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, nil
}

// assignCores divides cores among jobs by their weights. If a job would get fewer than minJobCoreCount, it gives every
// job all cores instead, and returns false.
func assignCores(jobs []job, cores []string) (areDisjoint bool) {
	var totalWeight, assignedWeight int
	for _, current := range jobs {
		totalWeight += current.weight
	}
	areDisjoint = true
	for index := range jobs {
		start := len(cores) * assignedWeight / totalWeight
		assignedWeight += jobs[index].weight
		jobs[index].cores = cores[start : len(cores)*assignedWeight/totalWeight]
		areDisjoint = areDisjoint && len(jobs[index].cores) >= minJobCoreCount
	}
	if !areDisjoint {
		for index := range jobs {
			jobs[index].cores = cores
		}
	}
	return areDisjoint
}

// run prints the output of the target, with its name before each line.
func (j job) run() error {
	command := exec.Command("taskset", "--cpu-list", strings.Join(j.cores, ","), "make", "--no-print-directory", j.target)
	reader, writer := io.Pipe()
	command.Stdout = writer
	command.Stderr = writer
	startTime := time.Now()
	var runErr error
	go func() {
		runErr = command.Run()
		writer.Close()
	}()
	for lines := bufio.NewReader(reader); ; {
		line, err := lines.ReadString('\n')
		if line != "" {
			fmt.Printf("%s: %s\n", j.target, strings.TrimSuffix(line, "\n"))
		}
		if err != nil {
			break
		}
	}
	fmt.Printf("%s: ended after %v on %d cores\n", j.target, time.Since(startTime).Round(time.Second), len(j.cores))
	if runErr != nil {
		return fmt.Errorf("target %s failed: %w", j.target, runErr)
	}
	return nil
}
