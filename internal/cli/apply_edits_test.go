package cli

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// applySections applies a file with these sections, and requires that the tenant then matches it.
func applySections(t *testing.T, tenant, sections string) {
	t.Helper()
	content := "tenant: " + tenant + "\n" + sections
	result := runCommand(t, "apply -f -", content)
	require.Zero(t, result.exitCode, result.stderr)
	runCommand(t, "apply --dry-run -o json -f -", content).requireFields(t, 0, `{"changes": []}`)
}

func TestApplyFindsAnOrderForValidEdits(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "address-pool create default --prefix 203.0.113.0/24", "{}")
	const subnet = "subnets: [{name: main, prefix: 10.0.0.0/24}]\n"
	const addresses = "public_addresses: [{name: a}, {name: b}, {name: c}]\n"
	var fullQuota string
	for index := range 15 {
		fullQuota += fmt.Sprintf(", {name: ip-%d}", index)
	}
	// Each file is a format whose two variants are applied in turn.
	for name, test := range map[string]struct {
		format        string
		before, after []any
	}{
		"port-with-address-and-nat": {
			subnet + addresses + "nats: [{name: out, public_addresses: b}]\nports: [{name: web, addresses: %s, public_addresses: a, nat: out}]",
			[]any{"10.0.0.5"}, []any{"10.0.0.6"},
		},
		"address-moves-between-nats": {
			addresses + "nats: [{name: first, public_addresses: [%s]}, {name: second, public_addresses: [%s]}]",
			[]any{"a", "b, c"}, []any{"a, c", "b"},
		},
		"nats-exchange-addresses": {
			addresses + "nats: [{name: first, public_addresses: %s}, {name: second, public_addresses: %s}]", []any{"a", "b"}, []any{"b", "a"},
		},
		"address-replaced-at-the-quota": {"public_addresses: [{name: %s}" + fullQuota + "]", []any{"a"}, []any{"b"}},
		"only-address-of-a-nat-replaced": {
			"public_addresses: [{name: %[1]s}]\nnats: [{name: out, public_addresses: %[1]s}]", []any{"a"}, []any{"b"},
		},
		"ports-move-between-balancers": {
			subnet + "load_balancers: [{name: a, address: 10.0.0.9, backend_tag: a, ports: [%s]}, {name: b, address: 10.0.0.9, backend_tag: b, ports: [%s]}]",
			[]any{"80-90", "443"}, []any{"80-85, 443", "86-90"},
		},
		"subnet-of-a-possible-next-hop-renumbered": {
			"subnets: [{name: main, prefix: %[1]s.0/24}]\nload_balancers: [{name: hop, address: %[1]s.9, backend_tag: a, passthrough: true}]",
			[]any{"10.0.0"}, []any{"10.1.0"},
		},
		"subnet-renamed-with-a-balancer-edit": {
			"subnets: [{name: %s, prefix: 10.0.0.0/24}]\nload_balancers: [{name: front, backend_tag: %s}]", []any{"main", "a"}, []any{"prod", "b"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, arguments := range [][]any{test.before, test.after, test.before} {
				applySections(t, name, fmt.Sprintf(test.format, arguments...))
			}
		})
	}
}

func TestApplyKeepsTheAddressesInARenamedSubnet(t *testing.T) {
	startCluster(t)
	const format = "subnets: [{name: %[1]s, prefix: %[2]s}]\nports: [%[3]s{name: web}]\nload_balancers: [{name: front, subnet: %[1]s, backend_tag: web}]"
	applySections(t, "acme", fmt.Sprintf(format, "main", "10.0.0.0/24", "{name: temporary}, "))
	id := runCommand(t, "load-balancer get front --tenant acme -o json", "").requireFields(t, 0, `{"address": "10.0.0.4"}`)["id"]
	for _, subnet := range [][2]string{{"prod", "10.0.0.0/24"}, {"wide", "10.0.0.0/16"}} {
		applySections(t, "acme", fmt.Sprintf(format, subnet[0], subnet[1], ""))
		require.Equal(t, id, runCommand(t, "load-balancer get front --tenant acme -o json", "").requireFields(t, 0, `{"address": "10.0.0.4"}`)["id"])
	}
}

// exportToFile exports acme to acme.yaml, and returns a function that replaces the one match of a pattern in that file.
func exportToFile(t *testing.T) (editFile func(pattern, replacement string)) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Chdir(t.TempDir())
	content := runCommand(t, "tenant export acme", "").stdout
	return func(pattern, replacement string) {
		t.Helper()
		require.Len(t, regexp.MustCompile(pattern).FindAllString(content, -1), 1, content)
		content = regexp.MustCompile(pattern).ReplaceAllString(content, replacement)
		require.NoError(t, os.WriteFile("acme.yaml", []byte(content), 0o600))
	}
}

func TestExportWithOmittedFieldsCanBeEditedAgain(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "address-pool create default --prefix 203.0.113.0/24", "{}")
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	editFile := exportToFile(t)
	for _, edit := range [][2]string{
		{`load_balancers: \[\]`, "load_balancers: [{name: front, backend_tag: first}]"},
		{`public_addresses: \[\]`, "public_addresses: [{name: a}]"},
		{"subnet-1", "main"},
		{"first", "second"},
		{`\{name: a\}`, "{name: a}, {name: b}"},
	} {
		editFile(edit[0], edit[1])
		requireSuccess(t, "apply -f acme.yaml", "{}")
	}
	requireSuccess(t, "load-balancer update front --tenant acme --backend-tag other", "{}")
	requireFailure(t, "apply -f acme.yaml", ExitNotSaved, "the tenant has changed")
}

func TestApplyRecognizesPortsThatAnotherWriterHasRenamed(t *testing.T) {
	startCluster(t)
	runLines := func(lines string) {
		for line := range strings.SplitSeq(lines, "; ") {
			requireSuccess(t, line+" --tenant acme", "{}")
		}
	}
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	runLines("port create router; route create exit --prefix 0.0.0.0/0 --next-hop router; port create old --host host-1")
	editFile := exportToFile(t)

	t.Log("a route follows its next hop")
	runLines("port update router --new-name router-1 --tag edge")
	for _, edit := range [][2]string{{"65534", "65533"}, {"0.0.0.0/0", "192.0.2.0/24"}} {
		editFile(edit[0], edit[1])
		requireSuccess(t, "apply -f acme.yaml", "{}")
	}
	requireSuccess(t, "route get exit --tenant acme", `{"prefix": "192.0.2.0/24", "next_hop": "router-1"}`)

	t.Log("the deletion of a renamed port is a conflict, but that of a deleted one is not")
	editFile(`  - name: old\n(    .*\n)+`, "")
	runLines("port update old --new-name new --tag moved; port move new --host host-2; port create later")
	requireFailure(t, "apply -f acme.yaml", ExitNotSaved, "delete port old (which may have been renamed to new)")
	runLines("port delete new")
	requireSuccess(t, "apply -f acme.yaml", "{}")
}
