package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortIsRenamedInPlace(t *testing.T) {
	t.Parallel()
	for _, nextHop := range []string{"id", "name"} {
		t.Run("next hop by "+nextHop, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			configuration := dualStackPort + editText(egressRoute, "db.id", "db."+nextHop)
			w.applyConfiguration(configuration)
			expected := w.getPort("db")
			for _, name := range []string{"sql", " db ", "postgres"} {
				output := w.applyInPlace(editText(configuration, `= "db"`, fmt.Sprintf("= %q", name)))
				require.Contains(t, output, "0 added, 2 changed, 0 destroyed")
				expected.Name = strings.TrimSpace(name)
				expected.DnsName = expected.Name + ".internal"
				require.EqualExportedValues(t, expected, w.getPort(expected.Name))
				require.Contains(t, w.runCommand("fathom route get egress -t acme -o json"), `"next_hop": "`+expected.Name+`"`)
			}
		})
	}
}

func TestPortChangesEverythingButItsTenantInOneWrite(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.runCommand("fathom subnet create other -t acme --prefix 10.1.0.0/24")
	w.applyConfiguration(dualStackPort)
	expectedVersion := w.getTenantVersion() + 1
	t.Log("the values are unknown until apply")
	w.applyInPlace(`resource "terraform_data" "source" { input = ["sql", "host-2", "10.0.0.11", "other"] }` + editText(dualStackPort,
		`= "db"`, "= terraform_data.source.output[0]", `"host-1"`, "terraform_data.source.output[1]",
		`"10.0.0.10"`, "terraform_data.source.output[2]", `"subnet-2"`, "terraform_data.source.output[3]"))
	require.Equal(t, expectedVersion, w.getTenantVersion())
	require.Equal(t, "host-2", w.getPort("sql").Host)
	require.Equal(t, []string{"10.0.0.11", "10.1.0.2"}, w.getPort("sql").Addresses)
}

func TestInvalidPortUpdateChangesNothing(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	cordonedHost := w.reserveHost()
	w.runCommand("fathom port create other -t acme --address 10.0.0.20 && fathom host cordon " + cordonedHost)
	w.runCommand("fathom subnet create full -t acme --prefix 10.1.0.0/30 && fathom port create only -t acme --subnet full")
	const source = `resource "terraform_data" "source" { input = "not a name" }`
	renamedPort := editText(dualStackPort, `= "db"`, `= "sql"`)
	w.applyConfiguration(dualStackPort)
	for _, test := range []struct{ original, replacement, expectedMessage string }{
		{`"subnet-2"`, "terraform_data.source.output", `subnets "not a name"`},
		{"subnet-2", "acme/subnet-2/7", `subnets "acme/subnet-2/7"`},
		{"subnet-2", "absent", "no such subnet"},
		{"subnet-2", "full", "has no free address"},
		{"10.0.0.10", "10.9.0.10", "is not in any subnet"},
		{"10.0.0.10", "10.0.0.20", "is in use"},
		{"host-1", cordonedHost, "cordoned"},
		{`"sql"`, `"other"`, "already exists"},
		{`"sql"`, `"drop"`, "is reserved"},
		{`"sql"`, `"sql"` + "\n" + `mac = "ff"`, `mac "ff"`},
	} {
		w.requireRefusal(source+editText(renamedPort, test.original, test.replacement), test.expectedMessage)
	}
	w.applyInPlace(dualStackPort)
}

func TestPortOnACordonedHostIsUpdated(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	host := w.reserveHost()
	port := editText(dualStackPort, "host-1", host)
	w.applyConfiguration(port)
	w.runCommand("fathom host cordon " + host)
	w.applyInPlace(formatSubnet("new", "10.1.0.0/24") + editText(port, `= "db"`, `= "sql"`, `"subnet-2"`, "fathom_subnet.new.name"))
	require.Equal(t, []string{"10.0.0.10", "10.1.0.2"}, w.getPort("sql").Addresses)
}

func TestSavedPlanDoesNotUndoALaterMove(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	moved := editText(dualStackPort, "host-1", "host-2")
	w.writeFile("main.tf", moved)
	w.runCommand("tofu plan -out saved.tfplan && fathom port move db -t acme --host host-3")
	require.Contains(t, w.runFailingApply("saved.tfplan"), "expected_bound_version")
	require.Equal(t, "host-3", w.getPort("db").Host)
	w.applyInPlace(moved)
	require.Equal(t, "host-2", w.getPort("db").Host)

	t.Log("the condition follows the provider's own moves without a refresh")
	for _, host := range []string{"", "host-1"} {
		w.writeFile("main.tf", editText(dualStackPort, "host-1", host))
		w.runCommand("tofu apply -auto-approve -refresh=false")
		require.Equal(t, host, w.getPort("db").Host)
	}
}

func TestPortsTakeEachOthersNamesAndAddresses(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	const ports = `locals { numbers = [%s] }
	resource "fathom_port" "vm" {
		count     = length(local.numbers)
		tenant    = "acme"
		name      = "vm-${local.numbers[count.index]}"
		addresses = ["10.0.0.${local.numbers[count.index]}"]
	}`
	w.applyConfiguration(fmt.Sprintf(ports, "2, 3, 4"))
	t.Log("each update waits for the one that frees its values")
	w.applyInPlace(fmt.Sprintf(ports, "3, 4, 5"))
	t.Log("no update of a cycle can be first")
	require.Contains(t, w.requireRefusal(fmt.Sprintf(ports, "5, 3, 4"), "is in use"), "apply an unused value first")
	w.applyInPlace(fmt.Sprintf(ports, "6, 3, 4"))
	w.applyInPlace(fmt.Sprintf(ports, "5, 3, 4"))
}

func TestChainOfRenamesNeedsAWorkerForEachPort(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	const ports = `
	resource "fathom_port" "vm" {
		count  = 24
		tenant = "acme"
		name   = "vm-${count.index + %d}"
	}`
	w.applyConfiguration(fmt.Sprintf(ports, 0))
	w.requireFailure(fmt.Sprintf(ports, 1), "-parallelism")
	expectedIDs := w.listPortIDs()
	w.runCommand("tofu apply -auto-approve -parallelism=24")
	w.requireEmptyPlan()
	require.Equal(t, expectedIDs, w.listPortIDs())
}

func TestAddressThatADependentUpdateReleasesTooLateIsRefused(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	other := editText(dualStackPort, "db", "web", "0.0.10", "0.0.%d", "}", "depends_on = [fathom_port.db]\n}")
	w.applyConfiguration(dualStackPort + fmt.Sprintf(other, 20))
	w.requireRefusal(fmt.Sprintf(other, 21)+editText(dualStackPort, `= "db"`, `= "sql"`, "0.0.10", "0.0.20"), "is in use")
}

func TestTwoAliasesCannotGiveOneNameToTwoPorts(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	const ports = `
	provider "fathom" {
		alias        = "second"
		wait_timeout = %q
	}
	resource "fathom_port" "first" {
		tenant = "acme"
		name   = %q
	}
	resource "fathom_port" "second" {
		provider = fathom.second
		tenant   = "acme"
		name     = %q
	}`
	w.applyConfiguration(fmt.Sprintf(ports, defaultWaitTimeout, "a", "b"))
	w.requireFailure(fmt.Sprintf(ports, shortWaitTimeout, "c", "c"), "already exists")
}

func TestRestrictedTokensRenameAPort(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	port := editText(dualStackPort, `"host-1"`, "null")
	w.applyConfiguration(port)
	w.runCommand("fathom port create used -t acme")
	for name, flags := range map[string]string{"scheduler": "--scheduler", "tenant": "--tenant acme"} {
		w.useToken(name, flags)
		w.requireRefusal(editText(port, `= "db"`, `= "used"`), "already exists")
		w.applyInPlace(editText(port, `= "db"`, `= "`+name+`"`))
	}
	t.Log("a read-only token plans the same")
	w.writeFile("main.tf", port)
	for name, flags := range map[string]string{"reader": "--read-only --operator", "tenant-reader": "--read-only --tenant acme"} {
		w.useToken(name, flags)
		require.Contains(t, w.runCommand("tofu plan"), "0 to add, 1 to change, 0 to destroy")
	}
}

func TestHostTokenReplacesAPortOnlyOnRequest(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.useToken("host", "--host host-1 --tenant acme")
	w.applyConfiguration(dualStackPort)
	for _, edit := range [][]string{{"subnet-2", "subnet-1", "0.0.10", "0.0.11"}, {`= "db"`, `= "sql"`}} {
		require.Contains(t, w.requireRefusal(editText(dualStackPort, edit...), "a host token may only"), "with -replace")
	}
	w.runCommand("tofu apply -auto-approve -replace fathom_port.db && fathom port get sql -t acme")

	t.Log("the token may not create the replacement on its host")
	w.writeFile("main.tf", editText(dualStackPort, "host-1", "host-2"))
	require.Contains(t, w.runFailingApply("-replace fathom_port.db"), "its replacement would fail")
	w.getPort("sql")
}

func TestRunsOfATestFileRenameAPort(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.writeFile("main.tf", `variable "name" {}`+editText(dualStackPort, `= "db"`, "= var.name"))
	const run = "run %[1]q {\ncommand = %[2]s\nvariables { name = %[1]q }\n}\n"
	w.writeFile("main.tftest.hcl", fmt.Sprintf(run, "first", "apply")+fmt.Sprintf(run, "second", "plan")+
		fmt.Sprintf(run, "third", "apply")+fmt.Sprintf(run, "fourth", "apply"))
	output := w.runCommand("tofu test -verbose")
	require.Contains(t, output, "4 passed")
	require.Contains(t, output, "0 to add, 1 to change, 0 to destroy")
}

func TestPlanWarnsOfARenameToAUsedName(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	w.writeFile("main.tf", editText(dualStackPort, `= "db"`, `= "sql"`))
	require.NotContains(t, w.runCommand("tofu plan"), "is in use")
	require.Contains(t, w.runCommand("fathom port create sql -t acme && tofu plan"), `another port has the name "sql"`)
}
