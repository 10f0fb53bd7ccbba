// Package deploy tests the files in this directory against running daemons.
package deploy

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/cli"
)

// commandVariable makes the test binary run as the fathom command.
const commandVariable = "FATHOM_TEST_RUN_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

// deployment has one process of each role, with a temporary directory as the root of the file system.
type deployment struct {
	t    *testing.T
	root string
	// ip is a loopback address. The daemons' fixed ports are all different.
	ip string
}

func (d deployment) newCommand(line string) *exec.Cmd {
	command := exec.CommandContext(d.t.Context(), os.Args[0], strings.Fields(strings.ReplaceAll(line, " /", " "+d.root+"/"))...)
	command.Env = append(os.Environ(), commandVariable+"=1", "FATHOM_CONFIG="+filepath.Join(d.root, "etc/fathom/client.yaml"))
	command.Stderr, command.SysProcAttr = d.t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (d deployment) runCommand(line string) { require.NoError(d.t, d.newCommand(line).Run(), line) }

// startUnit runs the ExecStart line of a role's unit until the test ends. It returns the URL of the metrics once the daemon is ready.
func (d deployment) startUnit(role string) string {
	unit, err := os.ReadFile("systemd/fathom-" + role + ".service")
	require.NoError(d.t, err)
	match := regexp.MustCompile(`(?m)^ExecStart=/usr/bin/fathom (.*)`).FindStringSubmatch(strings.ReplaceAll(string(unit), "\\\n", ""))
	require.NotNil(d.t, match, "ExecStart of %s", role)
	variables := map[string]string{"IP": d.ip, "METRICS_IP": d.ip, "CONTROLLERS": d.ip + ":7442"}
	line := os.Expand(match[1], func(name string) string { return variables[name] })
	command := d.newCommand(line)
	if role == "agent" {
		// A killed agent would leave its connections in shared memory.
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	}
	require.NoError(d.t, command.Start())
	d.t.Cleanup(func() { _ = command.Wait() })

	url := "http://" + regexp.MustCompile(`--metrics-address (\S+)`).FindStringSubmatch(line)[1]
	require.EventuallyWithT(d.t, func(t *assert.CollectT) { fetchPage(t, url+"/readyz") }, time.Minute, 50*time.Millisecond, role)
	return url + "/metrics"
}

func fetchPage(t require.TestingT, url string) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

// systemd removes a runtime directory whenever its service stops, and this one has files of the CNI plugin.
func TestAgentsRuntimeDirectoryOutlivesTheAgent(t *testing.T) {
	unit, err := os.ReadFile("systemd/fathom-agent.service")
	require.NoError(t, err)
	require.Contains(t, strings.Split(string(unit), "\n"), "RuntimeDirectoryPreserve=yes")
}

func TestUnitsStartAClusterThatExportsEveryUsedMetric(t *testing.T) {
	// The path of t.TempDir is too long for the agent's socket.
	root, err := os.MkdirTemp("", "deploy")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(root)) })
	d := deployment{t, root, fmt.Sprintf("127.%d.%d.250", 1+rand.IntN(254), rand.IntN(256))}

	d.runCommand("cluster init --dir /etc/fathom --controller controller=" + d.ip)
	urls := []string{d.startUnit("controller")}
	for _, role := range []string{"frontend", "gateway"} {
		d.runCommand(fmt.Sprintf("certificate issue %s %[1]s-1 --credentials /etc/fathom/%[1]s", role))
		urls = append(urls, d.startUnit(role))
	}
	d.runCommand("host enroll host-1 --credentials /etc/fathom/agent --underlay-address " + d.ip + ":6082")
	urls = append(urls, d.startUnit("agent"))
	// The series of failed writes appears with the first one.
	require.Error(t, d.newCommand("tenant delete absent").Run())

	var exported string
	for _, url := range urls {
		exported += fetchPage(t, url)
	}
	for _, path := range []string{"prometheus/alerts.yaml", "grafana/fathom.json"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`\b(fathom|process)_\w+`).FindAllString(string(content), -1)
		require.NotEmpty(t, names, path)
		for _, name := range names {
			assert.True(t, strings.Contains(exported, "\n"+name+" ") || strings.Contains(exported, "\n"+name+"{"), "%s: no daemon exports %s", path, name)
		}
		for _, match := range regexp.MustCompile(`reason=~?"([^"]+)"`).FindAllStringSubmatch(string(content), -1) {
			for reason := range strings.SplitSeq(match[1], "|") {
				assert.True(t, strings.Contains(exported, `reason="`+reason+`"`), "%s: no daemon exports the drop reason %s", path, reason)
			}
		}
	}
}
