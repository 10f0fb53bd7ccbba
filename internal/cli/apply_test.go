package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// exportedFile is a file that a user exports, edits and applies.
type exportedFile struct {
	t             *testing.T
	path, content string
}

func exportFile(t *testing.T, tenant string) *exportedFile {
	result := runCommand(t, "tenant export "+tenant, "")
	require.Zero(t, result.exitCode, result.stderr)
	return &exportedFile{t, filepath.Join(t.TempDir(), "tenant.yaml"), result.stdout}
}

func (f *exportedFile) applyEdit(original, replacement string) commandResult {
	require.Contains(f.t, f.content, original)
	f.content = strings.Replace(f.content, original, replacement, 1)
	require.NoError(f.t, os.WriteFile(f.path, []byte(f.content), 0o644))
	return runCommand(f.t, "apply -o json -f "+f.path, "")
}

func TestApply(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	startCluster(t)
	t.Run("SuccessiveEdits", checkSuccessiveEdits)
	t.Run("TruncatedExport", checkTruncatedExport)
	t.Run("BusyTenant", checkBusyTenant)
}

func checkSuccessiveEdits(t *testing.T) {
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "rule create ssh -t acme --direction ingress --action allow --protocol tcp --ports 2201", "{}")
	file, colleagueFile := exportFile(t, "acme"), exportFile(t, "acme")
	for index, edit := range [][2]string{
		{`"2201"`, `"2202"`},
		{`"2202"`, `"2203"`},
		{"ports: []", "ports: [{name: web, host: host-1}]"},
		{"host-1", "host-2"},
		{"rules:\n", "rules:\n  - {name: web, direction: ingress, action: allow}\n"},
		{"{name: web, host: host-2}", ""},
	} {
		file.applyEdit(edit[0], edit[1]).requireFields(t, 0, fmt.Sprintf(`{"version": %d}`, index+3))
	}
	refused := colleagueFile.applyEdit(`"2201"`, `"2204"`)
	require.Equal(t, ExitNotSaved, refused.exitCode)
	require.Contains(t, refused.stderr, "delete rule web")

	requireSuccess(t, "rule create other -t acme --direction ingress --action deny", "{}")
	refused = file.applyEdit(`"2203"`, `"2204"`)
	require.Equal(t, ExitNotSaved, refused.exitCode)
	require.Contains(t, refused.stderr, "delete rule other")
	file.content = exportFile(t, "acme").content
	file.applyEdit(`"2203"`, `"2204"`).requireFields(t, 0, `{"version": 10}`)
}

func checkTruncatedExport(t *testing.T) {
	requireSuccess(t, "tenant create cut --subnet 10.0.0.0/24", "{}")
	truncated, _, _ := strings.Cut(exportFile(t, "cut").content, "    remote_prefixes")
	for _, flags := range []string{"", "--force"} {
		refused := runCommand(t, "apply -f - "+flags, truncated)
		require.Equal(t, ExitNotSaved, refused.exitCode)
		require.Contains(t, refused.stderr, "may be truncated")
	}
}

func checkBusyTenant(t *testing.T) {
	const portCount = 20_000
	requireSuccess(t, "tenant create busy --subnet 10.0.0.0/16", "{}")
	fathom, err := client.Open("")
	require.NoError(t, err)
	defer fathom.Close()
	createPorts := func(prefix string, count int) error {
		request := &fathomv1.WriteRequest{Tenant: "busy"}
		for index := range count {
			creation := &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: fmt.Sprint(prefix, "-", index)}}
			request.Operations = append(request.Operations, &fathomv1.Operation{Kind: creation})
		}
		_, err := fathom.Write(t.Context(), request)
		return err
	}
	for batch := range portCount / 1000 {
		require.NoError(t, createPorts(fmt.Sprint("vm-", batch), 1000))
	}
	ctx, stopScheduler := context.WithCancel(t.Context())
	defer stopScheduler()
	var scheduler errgroup.Group
	createdCount := 0
	scheduler.Go(func() error {
		for ; ctx.Err() == nil; createdCount++ {
			if err := createPorts(fmt.Sprint("new-", createdCount), 1); err != nil {
				return err
			}
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	})
	file := exportFile(t, "busy")
	file.applyEdit("- name: vm-0-0\n", "- name: vm-0-0\n    tags: [edited]\n").requireFields(t, 0, "{}")
	file.applyEdit("[edited]", "[again]").requireFields(t, 0, "{}")
	stopScheduler()
	require.NoError(t, scheduler.Wait())
	requireSuccess(t, "port get vm-0-0 -t busy", `{"tags": ["again"]}`)
	requireSuccess(t, "tenant get busy", fmt.Sprintf(`{"port_count": %d}`, portCount+createdCount))
}
