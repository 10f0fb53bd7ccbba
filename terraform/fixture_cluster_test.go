package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// commonHostCount is the number of hosts, from host-1 on, that any test may bind ports to.
	commonHostCount = 3
	// reservableHostCount is the number of further hosts in the shared cluster, which one test at a time may cordon.
	reservableHostCount = 4
)

var (
	// temporaryDirectory is deleted after the last test.
	temporaryDirectory string
	// binaryDirectory has the provider and the fathom command.
	binaryDirectory string
	// sharedCluster serves the tests that stop no process. Each of them has its own tenant.
	sharedCluster   *cluster
	reservableHosts = make(chan string, reservableHostCount)
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) (err error) {
	if temporaryDirectory, err = os.MkdirTemp("", "fathom-terraform"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporaryDirectory)) }()
	binaryDirectory = filepath.Join(temporaryDirectory, "bin")
	if err := buildPrograms("..", binaryDirectory); err != nil {
		return err
	}
	sharedCluster = &cluster{binaryDirectory: binaryDirectory, directory: filepath.Join(temporaryDirectory, "cluster")}
	defer func() { err = errors.Join(err, sharedCluster.stop()) }()
	if err := sharedCluster.start(); err != nil {
		return err
	}
	for index := range reservableHostCount {
		reservableHosts <- fmt.Sprint("host-", commonHostCount+1+index)
	}
	m.Run()
	return nil
}

// buildPrograms builds the provider and the fathom command of the repository in sourceDirectory.
func buildPrograms(sourceDirectory, outputDirectory string, flags ...string) error {
	var builds sync.WaitGroup
	errs := make([]error, 2)
	for index, program := range [][2]string{{"terraform", "terraform-provider-fathom"}, {"cmd/fathom", "fathom"}} {
		builds.Go(func() {
			arguments := append([]string{"build", "-buildvcs=false", "-ldflags=-s", "-o", filepath.Join(outputDirectory, program[1])}, flags...)
			errs[index] = runProgram(filepath.Join(sourceDirectory, program[0]), "go", arguments...)
		})
	}
	builds.Wait()
	return errors.Join(errs...)
}

func runProgram(directory, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Dir = directory
	command.Env = append(os.Environ(), "CGO_ENABLED=0") // As in "make provider", whose build cache it then shares.
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s in %s: %w: %s", command, directory, err, output)
	}
	return nil
}

// cluster has one process of each role. They are children of "fathom dev up", which is a child of the test binary, and
// each gets SIGKILL when its parent exits. So none outlives a test binary that times out or is killed.
type cluster struct {
	binaryDirectory, directory string
	supervisors                []*exec.Cmd
}

// startCluster returns a cluster for the sole use of t.
func startCluster(t *testing.T, binaryDirectory string) *cluster {
	c := &cluster{binaryDirectory: binaryDirectory, directory: filepath.Join(t.TempDir(), "cluster")}
	t.Cleanup(func() { require.NoError(t, c.stop()) })
	require.NoError(t, c.start())
	return c
}

// start starts the processes that are not running, and waits until all are ready.
func (c *cluster) start() error {
	supervisor := exec.Command(filepath.Join(c.binaryDirectory, "fathom"), "dev", "up", "--dir", c.directory,
		"--controllers", "1", "--frontends", "1", "--gateways", "1", "--hosts", strconv.Itoa(commonHostCount+reservableHostCount))
	supervisor.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	supervisor.Stderr = os.Stderr
	output, err := supervisor.StdoutPipe()
	if err != nil {
		return err
	}
	if err := supervisor.Start(); err != nil {
		return err
	}
	c.supervisors = append(c.supervisors, supervisor)
	// Its first output reports that the cluster is ready.
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		return fmt.Errorf("start the cluster in %s: %w", c.directory, err)
	}
	return nil
}

// stop returns when every process has exited.
func (c *cluster) stop() (err error) {
	for _, supervisor := range c.supervisors {
		err = errors.Join(err, supervisor.Process.Signal(syscall.SIGTERM), supervisor.Wait())
	}
	c.supervisors = nil
	return err
}

func (c *cluster) getConfigPath() string { return filepath.Join(c.directory, "client.yaml") }
