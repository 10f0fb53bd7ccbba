package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const dualStackPort = `
	resource "fathom_port" "db" {
		tenant    = "acme"
		name      = "db"
		host      = "host-1"
		addresses = ["10.0.0.10"]
		subnets   = ["subnet-2"]
	}
`

func newDualStackWorkspace(t *testing.T) *workspace {
	t.Parallel()
	w := newWorkspace(t)
	w.runCommand("bin/fathom tenant create acme --subnet 10.0.0.0/24,fd00::/64")
	return w
}

func TestInvalidReplacementDeletesNothing(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.runCommand("bin/fathom port create other -t acme --address 10.0.0.20 && bin/fathom host cordon host-2")
	const source = `resource "terraform_data" "source" { input = "not a name" }`
	renamedPort := strings.Replace(dualStackPort, `= "db"`, `= "sql"`, 1)
	w.applyConfiguration(dualStackPort)
	expectedVersion := w.getTenantVersion()
	for _, test := range []struct{ original, replacement, expectedMessage string }{
		{`"subnet-2"`, "terraform_data.source.output", "unknown until apply"},
		{"subnet-2", "acme/subnet-2/7", `subnets "acme/subnet-2/7"`},
		{"subnet-2", "absent", "no such subnet"},
		{"10.0.0.10", "10.9.0.10", "is not in any subnet"},
		{"10.0.0.10", "10.0.0.20", "is in use"},
		{"host-1", "host-2", "cordoned"},
		{`"sql"`, `"other"`, "already exists"},
		{`"acme"`, `"absent"`, "no such tenant"},
	} {
		w.requireFailure(source+strings.Replace(renamedPort, test.original, test.replacement, 1), test.expectedMessage)
		require.Equal(t, expectedVersion, w.getTenantVersion(), test.replacement)
	}

	t.Run("the cluster changes after the plan", func(t *testing.T) {
		w := &workspace{t, w.directory}
		w.writeFile("main.tf", strings.Replace(renamedPort, "host-1", "host-3", 1))
		output, err := w.tryCommand("tofu plan -out saved.tfplan && bin/fathom host cordon host-3 && tofu apply saved.tfplan")
		require.Error(t, err, output)
		require.Contains(t, output, "is cordoned")
		require.Equal(t, expectedVersion, w.getTenantVersion())
	})

	t.Log("a replacement may use a subnet that the same plan creates")
	require.Contains(t, w.applyConfiguration(`
		resource "fathom_subnet" "new" {
			tenant = "acme"
			name   = "new"
			prefix = "10.1.0.0/24"
		}`+strings.NewReplacer(`"subnet-2"`, "fathom_subnet.new.name", "10.0.0.10", "10.1.0.10").Replace(dualStackPort)),
		"2 added, 0 changed, 1 destroyed")

	t.Log("the dry run is repeated neither after the creation nor by a later deletion")
	w.applyConfiguration(dualStackPort)
	w.applyConfiguration(strings.NewReplacer(`"subnet-2"]`, `"subnet-2"]`+"\nlifecycle { create_before_destroy = true }",
		"10.0.0.10", "10.0.0.11").
		Replace(renamedPort))
	w.applyConfiguration(strings.Replace(renamedPort, "subnet-2", "subnet-1", 1))
	w.runCommand("bin/fathom host cordon host-1 && tofu destroy -auto-approve")
}

func TestReplacementInANewTenantIsValidated(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(dualStackPort)
	expectedVersion := w.getTenantVersion()
	const network = `
		resource "fathom_tenant" "new" { name = "new" }
		resource "fathom_subnet" "new" {
			tenant = fathom_tenant.new.%s
			name   = "subnet-2"
			prefix = "10.0.0.0/24"
		}`
	port := strings.Replace(dualStackPort, `"acme"`, "fathom_subnet.new.tenant", 1)
	for original, attribute := range map[string]string{"subnet-2": "id", "10.0.0.10": "name", "host-1": "id"} {
		w.requireFailure(fmt.Sprintf(network, attribute)+strings.Replace(port, original, "10.9.9.9", 1), "10.9.9.9")
		require.Equal(t, expectedVersion, w.getTenantVersion(), original)
	}
	w.applyConfiguration(fmt.Sprintf(network, "id") + port)
	require.Contains(t, w.runCommand("tofu apply -auto-approve -replace fathom_tenant.new"), "3 added")
}

func TestEmptyValueIsRefused(t *testing.T) {
	w := newDualStackWorkspace(t)
	allowRule := strings.NewReplacer("deny", "allow", `["22"]`, "null").Replace(denyRule)
	w.requireFailure(strings.Replace(allowRule, "tcp", "", 1), "must not be empty")
	w.requireFailure(strings.Replace(allowRule, "tcp", " ", 1), "must not be empty")
	w.requireFailure(strings.Replace(dualStackPort, `["10.0.0.10"]`, "[]", 1), "at least 1")
	w.requireFailure(strings.Replace(dualStackPort, `["subnet-2"]`, "[]", 1), "at least 1")
	w.requireFailure(strings.Replace(dualStackPort, `host      = "host-1"`, `mac = ""`, 1), "must not be empty")
	require.Equal(t, 1, w.getTenantVersion())
}

func TestPortKeepsItsIDAndTheAddressesOfItsSubnets(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.runCommand("bin/fathom port create db -t acme --host host-1 --address 10.0.0.10 --subnet subnet-1,subnet-2")
	const getPort = "bin/fathom port get db -t acme"
	expected := w.runCommand(getPort)
	configuration := strings.Replace(dualStackPort, `"subnet-2"`, `"subnet-1", "subnet-2"`, 1)
	w.writeFile("main.tf", configuration)
	for _, command := range []string{
		"tofu import fathom_port.db acme/db",
		"bin/fathom port update db -t acme --address 10.0.0.10,10.0.0.2",
		"bin/fathom port update db -t acme --address 10.0.0.10,fd00::2",
	} {
		w.runCommand(command)
		w.applyConfiguration(configuration)
		require.Equal(t, expected, w.runCommand(getPort), command)
	}
}

func TestRouteDoesNotAdoptARecreatedNextHop(t *testing.T) {
	w := newDualStackWorkspace(t)
	const route = `resource "fathom_route" "egress" {
		tenant   = "acme"
		name     = "egress"
		prefix   = "0.0.0.0/0"
		next_hop = %s
	}`
	for _, priorRoute := range []string{"", fmt.Sprintf(route, `"drop"`)} {
		w.applyConfiguration(dualStackPort + priorRoute)
		w.writeFile("main.tf", dualStackPort+fmt.Sprintf(route, "fathom_port.db.id"))
		w.runCommand("tofu plan -out saved.tfplan && bin/fathom port delete db -t acme && bin/fathom port create db -t acme")
		expectedVersion := w.getTenantVersion()
		output, err := w.tryCommand("tofu apply saved.tfplan")
		require.Error(t, err, output)
		require.Contains(t, output, "another ID")
		require.Equal(t, expectedVersion, w.getTenantVersion())
		w.runCommand("bin/fathom port delete db -t acme")
	}
}

func TestInForceCoversEveryHost(t *testing.T) {
	w := newDualStackWorkspace(t)
	const provider = `provider "fathom" { wait_timeout = "1s" }`
	requirePending := func(address string) {
		t.Helper()
		require.Contains(t, w.runCommand("tofu state show "+address), "in_force = false")
	}
	w.applyConfiguration(denyRule)
	w.runCommand("bin/fathom host enroll silent --underlay-address 127.0.0.1:9")
	w.runCommand("bin/fathom port create db -t acme --host silent --address 10.0.0.10")

	t.Log("an import")
	w.writeFile("main.tf", provider+strings.Replace(denyRule, "22", "23", 1)+dualStackPort)
	w.runCommand("tofu import fathom_port.db acme/db")
	requirePending("fathom_port.db")

	t.Log("a replacement on another host, and a saved update that the state lacks, as after an unknown outcome")
	w.runCommand("bin/fathom rule update deny -t acme --ports 23")
	require.Contains(t, w.runCommand("tofu apply -auto-approve"), "1 destroyed")
	requirePending("fathom_port.db")
	requirePending("fathom_rule.deny")
}

func TestReplacementIsValidatedWithItsSubnet(t *testing.T) {
	w := newDualStackWorkspace(t)
	configure := func(name, prefix string) string {
		return fmt.Sprintf("resource \"fathom_subnet\" %[1]q {\ntenant = \"acme\"\nname = %[1]q\nprefix = %q\n}", name, prefix) +
			strings.Replace(dualStackPort, `"subnet-2"`, "fathom_subnet."+name+".name", 1)
	}
	w.applyConfiguration(configure("first", "10.1.0.0/24"))
	t.Log("the new subnet may overlap one that the plan deletes")
	w.applyConfiguration(configure("second", "10.1.0.0/16"))
	expectedVersion := w.getTenantVersion()
	w.requireFailure(configure("third", "10.0.0.0/25"), "overlaps subnet subnet-1")
	require.Equal(t, expectedVersion, w.getTenantVersion())
}

func TestTaintedPortIsValidated(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(dualStackPort)
	w.runCommand("tofu taint fathom_port.db && bin/fathom host cordon host-1")
	w.requireFailure(dualStackPort, "cordoned")
	w.runCommand("bin/fathom port get db -t acme && bin/fathom host uncordon host-1")
	require.Contains(t, w.applyConfiguration(dualStackPort), "1 destroyed")
}

func TestConcurrentUpdatesAllocateDifferentAddresses(t *testing.T) {
	w := newDualStackWorkspace(t)
	configuration := strings.NewReplacer(`= "db"`, `= "db-${count.index}"`+"\ncount = 8", "10.0.0.10", "10.0.0.1${count.index}").
		Replace(dualStackPort)
	w.applyConfiguration(configuration)
	w.runCommand("for index in $(seq 0 7); do bin/fathom port update db-$index -t acme --address 10.0.0.1$index; done")
	require.Contains(t, w.applyConfiguration(configuration), "8 changed")
}

func TestSubnetInUseIsRenamed(t *testing.T) {
	w := newDualStackWorkspace(t)
	configuration := `resource "fathom_subnet" "main" {
		tenant = "acme"
		name   = "first"
		prefix = "10.1.0.0/24"
	}` + strings.Replace(dualStackPort, `"subnet-2"`, "fathom_subnet.main.name", 1)
	w.applyConfiguration(configuration)
	w.runCommand("bin/fathom port create unmanaged -t acme --subnet first")
	w.applyConfiguration(strings.Replace(configuration, "first", "second", 1))
	w.requireFailure(strings.Replace(configuration, "10.1.", "10.2.", 1), "has ports")
	w.runCommand("bin/fathom port get db -t acme")
}

func TestRequestedAddresses(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.runCommand("bin/fathom port create db -t acme --host host-1 --address 10.0.0.10")
	port := strings.Replace(dualStackPort, "subnet-2", "subnet-1", 1)
	otherPort := strings.NewReplacer("db", "web", "10.0.0.10", "10.0.0.20").Replace(dualStackPort)
	w.applyConfiguration(port + otherPort + "import {\nto = fathom_port.db\nid = \"acme/db\"\n}")
	t.Run("a replaced address is released", func(t *testing.T) {
		w := &workspace{t, w.directory}
		w.applyConfiguration(strings.Replace(port, "10.0.0.10", "10.0.0.11", 1) + otherPort)
		require.NotContains(t, w.runCommand("bin/fathom port get db -t acme"), "10.0.0.10")
	})
	t.Run("two replacements cannot request one address", func(t *testing.T) {
		w := &workspace{t, w.directory}
		expectedVersion := w.getTenantVersion()
		w.requireFailure(strings.NewReplacer(`= "db`, `= "new-db`, `= "web`, `= "new-web`, "0.0.10", "0.0.30", "0.0.20", "0.0.30").
			Replace(port+otherPort), "10.0.0.30")
		require.Equal(t, expectedVersion, w.getTenantVersion())
	})
}

func TestRefusedReplacementDoesNotBlockADeletion(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(dualStackPort)
	w.runCommand("tofu plan -replace fathom_port.db -out saved.tfplan && bin/fathom host cordon host-1")
	w.runCommand("! tofu apply saved.tfplan && tofu destroy -auto-approve")
}

// twoSubnets takes the subnets' names, and the second octet of their prefixes.
const twoSubnets = `
	resource "fathom_subnet" "net" {
		count  = 2
		tenant = "acme"
		name   = [%q, %q][count.index]
		prefix = "10.%d.${count.index}.0/24"
	}
	resource "fathom_port" "vm" {
		count   = 2
		tenant  = "acme"
		name    = "vm-${count.index}"
		subnets = [fathom_subnet.net[0].name]
	}`

func TestSubnetsExchangeTheirNames(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(fmt.Sprintf(twoSubnets, "a", "b", 1))
	w.applyConfiguration(fmt.Sprintf(twoSubnets, "b", "a", 1))
	require.Contains(t, w.runCommand("bin/fathom subnet get b -t acme"), "10.1.0.0/24")
}
