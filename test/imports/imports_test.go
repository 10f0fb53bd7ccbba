// Package imports tests the direction of the module's imports.
package imports

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "fathom.example/fathom/"

var (
	roles = []string{"internal/controller", "internal/frontend", "internal/gateway", "internal/agent"}
	// roleUsers are the packages that assemble, run or measure roles.
	roleUsers    = []string{"cmd", "test", "internal/cli", "internal/harness"}
	purePackages = []string{
		"internal/model", "internal/controller/catalog", "internal/frontend/offload", "internal/network/packet",
		"internal/network/geneve", "internal/agent/conntrack", "internal/controller/kinds",
		"internal/agent/core", "internal/frontend/core", "internal/gateway/core",
	}
)

// listDependencies maps each package of the module to the packages in field, which is Imports or Deps.
func listDependencies(t *testing.T, field string) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`,
		modulePrefix+"...").Output()
	require.NoError(t, err)
	dependencies := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
		paths := strings.Fields(line)
		dependencies[paths[0]] = paths[1:]
	}
	for _, path := range slices.Concat(roles, purePackages, []string{"internal/harness/checker"}) {
		require.Contains(t, dependencies, path)
	}
	return dependencies
}

// findRoot returns the element of roots that is path or one of its parents, or "".
func findRoot(path string, roots []string) string {
	for _, root := range roots {
		if strings.HasPrefix(path+"/", root+"/") {
			return root
		}
	}
	return ""
}

func TestRolesAndLibrariesImportNoOtherRole(t *testing.T) {
	for path, dependencies := range listDependencies(t, "Deps") {
		if findRoot(path, roleUsers) != "" {
			continue
		}
		for _, dependency := range dependencies {
			assert.Contains(t, []string{"", findRoot(path, roles)}, findRoot(dependency, roles),
				"%s depends on %s", path, dependency)
		}
	}
}

// A seeded simulation can drive only code that does no I/O, itself or through another package of this module.
func TestPurePackagesDependOnNoIO(t *testing.T) {
	imports := listDependencies(t, "Imports")
	for path, dependencies := range listDependencies(t, "Deps") {
		if findRoot(path, purePackages) == "" {
			continue
		}
		for _, dependency := range append(dependencies, path) {
			for _, forbidden := range []string{"os", "crypto/tls", "net/http", "syscall", "golang.org/x/sys/unix"} {
				assert.NotContains(t, imports[dependency], forbidden, "%s depends on %s", path, dependency)
			}
		}
	}
}

func TestCheckerSharesNoLogicWithTheProduct(t *testing.T) {
	dependencies := listDependencies(t, "Deps")
	for _, dependency := range dependencies["internal/harness/checker"] {
		if _, isInModule := dependencies[dependency]; isInModule {
			assert.NotEmpty(t, findRoot(dependency, []string{
				"api", "internal/harness/history", "internal/harness/checker",
			}), "checker depends on %s", dependency)
		}
	}
}

func TestClientsImportNoReplicatedState(t *testing.T) {
	imports := listDependencies(t, "Imports")
	for _, path := range []string{"client", "internal/cli", "internal/cli/kinds", "internal/cli/manifest", "internal/model/input"} {
		assert.NotEmpty(t, imports[path], path)
		assert.NotContains(t, imports[path], "internal/model", path)
		assert.NotContains(t, imports[path], "internal/controller/catalog", path)
	}
}

func TestUDPProbeSharesNoCodeWithFathom(t *testing.T) {
	dependencies := listDependencies(t, "Deps")
	require.NotEmpty(t, dependencies["internal/harness/udpprobe"])
	for _, dependency := range dependencies["internal/harness/udpprobe"] {
		assert.NotContains(t, dependencies, dependency)
	}
}

// apiPackages lists the packages of the controller's API, each after all that it may import.
var apiPackages = []string{
	"apierror", "apicall", "shards", "fleet", "access", "reads", "writes", "waits", "pki", "admin", "diagnostics", "server",
}

func TestAPIPackagesImportInOneDirection(t *testing.T) {
	const prefix = "internal/controller/"
	dependencies := listDependencies(t, "Deps")
	for index, name := range apiPackages {
		require.Contains(t, dependencies, prefix+name)
		for _, later := range apiPackages[index+1:] {
			assert.NotContains(t, dependencies[prefix+name], prefix+later, name)
		}
	}
	// Each of these can be rewritten without the others.
	independent := []string{"reads", "writes", "waits"}
	for _, name := range independent {
		for _, other := range independent {
			assert.NotContains(t, dependencies[prefix+name], prefix+other, name)
		}
	}
}
