package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

const addedRule = "rules:\n  - {name: ssh, direction: ingress, action: allow}\n"

func TestApplyBesideOtherWriters(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	startCluster(t)
	t.Run("RecreatedPortIsKept", checkRecreatedPortIsKept)
	t.Run("RetryReportsTheSavedWrite", checkRetryReportsTheSavedWrite)
	t.Run("ReusedRequestIDConfirmsNoOtherFile", checkReusedRequestID)
	t.Run("EditAfterARetry", checkEditAfterARetry)
	t.Run("CopyWithTenantToken", checkCopyWithTenantToken)
	t.Run("ExpectedVersionWithoutDifference", checkExpectedVersionWithoutDifference)
	t.Run("ExportOfDeletedTenant", checkExportOfDeletedTenant)
	t.Run("OperatorExportWithTenantToken", checkOperatorExportWithTenantToken)
	t.Run("AwaitedVersionCoversTheRead", checkAwaitedVersionCoversTheRead)
}

func checkRecreatedPortIsKept(t *testing.T) {
	const createPort = "port create vm -t recreated --mac 52:54:00:00:00:01 --host "
	requireSuccess(t, "tenant create recreated --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, createPort+"host-1", "{}")
	file := exportFile(t, "recreated")
	requireSuccess(t, "port delete vm -t recreated", "{}")
	requireSuccess(t, createPort+"host-2", "{}")
	file.applyEdit("priority: 65534", "priority: 65000").requireFields(t, 0, "{}")
	file.applyEdit("priority: 65000", "priority: 65001").requireFields(t, 0, "{}")
	requireSuccess(t, "port get vm -t recreated", `{"host": "host-2"}`)
	require.Equal(t, ExitNotSaved, file.applyEdit("name: vm", "name: other").exitCode)
}

func checkRetryReportsTheSavedWrite(t *testing.T) {
	for index, flags := range []string{"", "--force", "--expected-version 1", "--ignore-concurrent-writes"} {
		tenant := fmt.Sprint("retry-", index)
		requireSuccess(t, "tenant create "+tenant, "{}")
		content := strings.Replace(exportFile(t, tenant).content, "rules:\n", addedRule, 1)
		line := "apply -f - -o json --request-id first " + flags
		for range 2 {
			runCommand(t, line, content).requireFields(t, 0, `{"version": 2, "request_id": "first"}`)
		}
		requireSuccess(t, "rule create other --direction egress --action deny -t "+tenant, "{}")
		runCommand(t, line, content).requireFields(t, 0, `{"version": 2}`)
		requireSuccess(t, "rule delete ssh -t "+tenant, "{}")
		runCommand(t, line, content).requireFields(t, 0, `{"version": 2}`)

		otherContent := strings.Replace(content, "name: ssh", "name: unsaved", 1)
		require.Equal(t, ExitNotSaved, runCommand(t, line, otherContent).exitCode, flags)
		require.Equal(t, ExitNotSaved, runCommand(t, "apply -f - --request-id second", content).exitCode)
		requireSuccess(t, "tenant get "+tenant, `{"version": 4}`)
	}
}

func checkReusedRequestID(t *testing.T) {
	apply := func(requestID, firstAction, secondAction string) commandResult {
		return runCommand(t, "apply -f - -o json "+requestID, fmt.Sprintf(`{tenant: reused, rules: [
			{name: first, direction: ingress, action: %s}, {name: second, direction: ingress, action: %s}]}`,
			firstAction, secondAction))
	}
	generatedID := apply("", "allow", "allow").requireFields(t, 0, "{}")["request_id"]
	apply("--request-id own", "deny", "allow").requireFields(t, 0, `{"version": 2}`)
	requireSuccess(t, "rule update first -t reused --priority 1", "{}")
	apply("--request-id own", "deny", "allow").requireFields(t, 0, `{"version": 2}`)
	require.Equal(t, ExitNotSaved, apply("--request-id own", "allow", "allow").exitCode)
	requireSuccess(t, "rule update second -t reused --priority 1", "{}")
	require.Equal(t, ExitOutcomeUnknown, apply("--request-id own", "deny", "deny").exitCode)
	apply(fmt.Sprint("--request-id ", generatedID), "allow", "allow").requireFields(t, 0, `{"version": 1}`)
}

func checkEditAfterARetry(t *testing.T) {
	requireSuccess(t, "tenant create edited --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create db -t edited --tag web", "{}")
	file := exportFile(t, "edited")
	file.content = strings.Replace(file.content, "[web]", "[admin]", 1)
	require.NoError(t, os.WriteFile(file.path, []byte(file.content), 0o644))
	// Standard input leaves no record, like an attempt whose response is lost.
	for _, path := range []string{"-", file.path} {
		runCommand(t, "apply -o json --expected-version 2 --request-id first -f "+path, file.content).requireFields(t, 0, "{}")
	}
	file.applyEdit("[admin]", "[web]").requireFields(t, 0, `{"version": 4}`)
}

func checkCopyWithTenantToken(t *testing.T) {
	requireSuccess(t, "tenant create staging", "{}")
	requireSuccess(t, "tenant create production", "{}")
	content := strings.NewReplacer("staging", "production", "rules:\n", addedRule).Replace(exportFile(t, "staging").content)
	t.Setenv("FATHOM_TOKEN", requireSuccess(t, "token create production -t production", "{}")["secret"].(string))
	runCommand(t, "apply -f - -o json", content).requireFields(t, 0, `{"version": 2}`)
}

func checkExpectedVersionWithoutDifference(t *testing.T) {
	requireSuccess(t, "tenant create versioned", "{}")
	require.Equal(t, ExitNotSaved, runCommand(t, "apply -f - --expected-version 7", "tenant: versioned").exitCode)
	runCommand(t, "apply -f - -o json --expected-version 1", "tenant: versioned").
		requireFields(t, 0, `{"version": 1, "request_id": ""}`)
}

func checkExportOfDeletedTenant(t *testing.T) {
	requireSuccess(t, "tenant create original", "{}")
	content := strings.Replace(exportFile(t, "original").content, "rules:\n", addedRule, 1)
	runCommand(t, "apply -f - -o json", strings.Replace(content, "original", "copy", 1)).requireFields(t, 0, "{}")
	for _, line := range []string{"tenant delete original", "tenant create original"} {
		requireSuccess(t, line, "{}")
		refused := runCommand(t, "apply -f -", content)
		require.Equal(t, ExitNotSaved, refused.exitCode, line)
		require.Contains(t, refused.stderr, "has been deleted")
	}
	t.Setenv("FATHOM_TOKEN", requireSuccess(t, "token create original -t original", "{}")["secret"].(string))
	require.Equal(t, ExitNotSaved, runCommand(t, "apply -f -", content).exitCode)
	runCommand(t, "apply -f - -o json --force", content).requireFields(t, 0, `{"version": 2}`)
}

func checkOperatorExportWithTenantToken(t *testing.T) {
	requireSuccess(t, "tenant create shared --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create web -t shared --host host-1 --tag blue", "{}")
	requireSuccess(t, "port create db -t shared --host host-3 --tag red", "{}")
	file := exportFile(t, "shared")
	unedited := strings.Replace(file.content, "rules:\n", addedRule, 1)
	t.Setenv("FATHOM_TOKEN", requireSuccess(t, "token create shared -t shared", "{}")["secret"].(string))
	file.applyEdit("rules:\n", addedRule).requireFields(t, 0, `{"version": 4}`)
	file.applyEdit("[blue]", "[green]").requireFields(t, 0, `{"version": 5}`)
	for range 2 {
		runCommand(t, "apply -f - -o json --request-id own", strings.Replace(unedited, "[red]", "[white]", 1)).
			requireFields(t, 0, `{"version": 6}`)
	}
	require.Equal(t, ExitNotSaved, file.applyEdit("host-1", "host-2").exitCode)
}

func checkAwaitedVersionCoversTheRead(t *testing.T) {
	requireSuccess(t, "tenant create raced", "{}")
	fathom, err := client.Open("")
	require.NoError(t, err)
	defer fathom.Close()
	var reader tenantReader
	reader.client, reader.tenant = fathom, "raced"
	_, content, err := reader.readTenant(t.Context(), func(context.Context) ([]*fathomv1.Port, error) {
		requireSuccess(t, "rule create deny -t raced --direction ingress --action deny", `{"version": 2}`)
		return nil, nil
	})
	require.NoError(t, err)
	require.Len(t, *content.Rules, 2)
	require.EqualValues(t, 2, reader.latestVersion)
}
