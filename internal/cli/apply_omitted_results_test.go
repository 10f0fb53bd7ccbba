package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/client"
)

// applyWithOmittedResults applies file like a command whose retry gets no results, after laterCommand has run.
func applyWithOmittedResults(t *testing.T, file *exportedFile, laterCommand string) {
	require.NoError(t, os.WriteFile(file.path, []byte(file.content), 0o644))
	r := &applier{}
	r.newCommand("apply", "", nil)
	r.addWriteFlags()
	desired, err := r.readManifest(file.path)
	require.NoError(t, err)
	r.tenant = desired.Tenant
	r.client, err = client.Open("")
	require.NoError(t, err)
	defer r.client.Close()
	plan, write, _, err := r.saveManifest(t.Context(), desired)
	require.NoError(t, err)
	requireSuccess(t, laterCommand, "{}")
	write.Results, write.ResultsOmitted = nil, true
	require.NoError(t, r.updateRecord(t.Context(), openApplyRecord(r.client.Config(), file.path, desired), desired, plan, write))
}

func TestApplyAcceptsAnEditAfterOmittedResults(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create db -t acme --tag db-1", "{}")
	requireSuccess(t, "port create web -t acme --tag web-1", "{}")
	file := exportFile(t, "acme")
	file.content = strings.ReplaceAll(file.content, "-1]", "-2]")
	applyWithOmittedResults(t, file, "port update web -t acme --tag other")
	file.applyEdit("[db-2]", "[db-1]").requireFields(t, 0, "{}")
	requireSuccess(t, "port get db -t acme", `{"tags": ["db-1"]}`)
	require.Equal(t, ExitNotSaved, file.applyEdit("[web-2]", "[web-3]").exitCode)
	requireSuccess(t, "port get web -t acme", `{"tags": ["other"]}`)
}
