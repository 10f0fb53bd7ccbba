package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatPort returns the port db with the given expressions for its attributes addresses and subnets.
func formatPort(addresses, subnets string) string {
	return editText(dualStackPort, `["10.0.0.10"]`, addresses, `["subnet-2"]`, subnets)
}

func TestEditOfAddressesAndSubnetsKeepsThePort(t *testing.T) {
	t.Parallel()
	type step struct{ addresses, subnets, expectedAddresses string }
	for name, steps := range map[string][]step{
		"subnets with requested addresses": {
			{`["10.0.0.10"]`, `null`, "10.0.0.10"},
			{`["10.0.0.10"]`, `["subnet-2"]`, "10.0.0.10 fd00::2"},
			{`["10.0.0.11"]`, `["subnet-2"]`, "10.0.0.11 fd00::2"},
			{`["10.0.0.11"]`, `["other"]`, "10.0.0.11 10.1.0.2"},
			{`["10.0.0.11"]`, `null`, "10.0.0.11"},
		},
		"subnets without requested addresses": {
			{`null`, `null`, "10.0.0.2 fd00::2"},
			{`null`, `["other"]`, "10.1.0.2"},
			{`null`, `["other", "subnet-2"]`, "10.1.0.2 fd00::2"},
			{`null`, `["subnet-2"]`, "fd00::2"},
			{`null`, `null`, "fd00::2"},
		},
		"omitted addresses follow the cluster": {
			{`["10.0.0.10"]`, `["subnet-2"]`, "10.0.0.10 fd00::2"},
			{`null`, `["subnet-2"]`, "10.0.0.10 fd00::2"},
			{`null`, `["subnet-1", "other"]`, "10.0.0.10 10.1.0.2"},
			{`["FD00:0::9"]`, `["subnet-1"]`, "10.0.0.10 fd00::9"},
		},
		"first subnets and another address": {
			{`["10.0.0.10"]`, `null`, "10.0.0.10"},
			{`["10.0.0.11"]`, `["subnet-1"]`, "10.0.0.11"},
		},
		"first subnets and fewer addresses": {
			{`["10.0.0.10", "10.0.0.11"]`, `null`, "10.0.0.10 10.0.0.11"},
			{`["10.0.0.10"]`, `["subnet-1"]`, "10.0.0.10"},
		},
		"first subnets and an address of another subnet": {
			{`["10.0.0.10"]`, `null`, "10.0.0.10"},
			{`["fd00::9"]`, `["subnet-1"]`, "10.0.0.2 fd00::9"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			w.runCommand("fathom subnet create other -t acme --prefix 10.1.0.0/24")
			apply := w.applyConfiguration
			for _, step := range steps {
				apply(formatPort(step.addresses, step.subnets))
				require.Equal(t, step.expectedAddresses, strings.Join(w.getPort("db").Addresses, " "), step)
				apply = w.applyInPlace
			}
		})
	}
}

func TestRenameOfASubnetKeepsThePortsOtherAddresses(t *testing.T) {
	w := newWorkspace(t)
	w.runCommand("fathom tenant create acme --subnet fd00::/64")
	configure := func(name, subnets string) string {
		return `
		resource "fathom_subnet" "main" {
			tenant = "acme"
			name   = "` + name + `"
			prefix = "10.0.0.0/24"
		}
		resource "fathom_port" "db" {
			tenant     = "acme"
			name       = "db"
			subnets    = ` + subnets + `
			depends_on = [fathom_subnet.main]
		}`
	}
	const reference = "[fathom_subnet.main.name]"
	w.applyConfiguration(configure("main", "null"))
	w.applyInPlace(configure("main", reference))
	w.applyInPlace(configure("prod", reference))
	w.runCommand("fathom subnet update prod -t acme --new-name renamed")
	w.applyInPlace(configure("renamed", reference))
	require.Equal(t, []string{"10.0.0.2", "fd00::2"}, w.getPort("db").Addresses)

	t.Log("another subnet is still a change, also together with a rename")
	w.applyInPlace(configure("last", `["subnet-1"]`))
	require.Equal(t, []string{"fd00::2"}, w.getPort("db").Addresses)
}

func TestAllocatedAddressTakesThePositionOfTheReleasedOne(t *testing.T) {
	w := newWorkspace(t)
	w.runCommand("fathom tenant create acme --subnet 10.1.0.0/24,10.2.0.0/24,10.3.0.0/24,10.4.0.0/24 && fathom port create other -t acme --address 10.1.0.9")
	w.applyConfiguration(formatPort("null", `["subnet-1", "subnet-2"]`))
	w.applyInPlace(formatPort("null", `["subnet-2", "subnet-3"]`))
	require.Equal(t, []string{"10.3.0.2", "10.2.0.2"}, w.getPort("db").Addresses)

	w.requireRefusal(formatPort("null", `["subnet-1", "subnet-2", "subnet-4"]`), "would lose its first address")

	t.Log("a quota below the tenant's use does not prevent the change")
	w.runCommand("fathom quota update -t acme --max-ports 1")
	w.applyInPlace(formatPort("null", `["subnet-1", "subnet-2"]`))
	require.Equal(t, []string{"10.1.0.2", "10.2.0.2"}, w.getPort("db").Addresses)
}

func TestImportedPortKeepsItsAddresses(t *testing.T) {
	t.Parallel()
	for name, addresses := range map[string]string{"requested": `["10.0.0.10"]`, "omitted": "null"} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			w.runCommand("fathom port create db -t acme --host host-1 --address 10.0.0.10 --subnet subnet-1,subnet-2")
			expected := w.getPort("db")
			output := w.applyInPlace(formatPort(addresses, `["subnet-1", "subnet-2"]`) + "\nimport {\nto = fathom_port.db\nid = \"acme/db\"\n}")
			require.EqualExportedValues(t, expected, w.getPort("db"))
			require.Equal(t, 1, strings.Count(output, "(known after apply)"), "expected only in_force to be unknown: %s", output)
		})
	}
}

func TestImportedPortReleasesAnAddressThatIsReplaced(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.runCommand("fathom port create db -t acme --host host-1 --address 10.0.0.10")
	w.applyInPlace(formatPort(`["10.0.0.10"]`, `["subnet-1"]`) + "\nimport {\nto = fathom_port.db\nid = \"acme/db\"\n}")
	w.applyInPlace(formatPort(`["10.0.0.11"]`, `["subnet-1"]`))
	require.Equal(t, []string{"10.0.0.11"}, w.getPort("db").Addresses)
}

func TestApplyRestoresTheAddressesThatAnotherWriterChanged(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		addresses string
		drifts    []string
	}{
		"requested": {`["10.0.0.10"]`, []string{"10.0.0.10,10.0.0.2", "10.0.0.10,fd00::2", "10.0.0.12,10.0.0.2,fd00::2"}},
		"omitted":   {"null", []string{"10.0.0.2", "fd00::2"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			configuration := formatPort(test.addresses, `["subnet-1", "subnet-2"]`)
			w.applyConfiguration(configuration)
			expected := w.getPort("db")
			for _, addresses := range test.drifts {
				w.runCommand("fathom port update db -t acme --address " + addresses)
				w.applyInPlace(configuration)
				require.EqualExportedValues(t, expected, w.getPort("db"), addresses)
			}
		})
	}
}

func TestConcurrentChangesAllocateDifferentAddresses(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	ports := editText(dualStackPort, `= "db"`, `= "db-${count.index}"`+"\ncount = 8", "10.0.0.10", "10.0.0.1${count.index}")
	w.applyConfiguration(ports)
	w.runCommand("for index in $(seq 0 7); do fathom port update db-$index -t acme --address 10.0.0.1$index; done")
	require.Contains(t, w.applyInPlace(ports), "8 changed")

	t.Log("creations allocate in the subnet that the updates select addresses from")
	ports = editText(ports, `"subnet-2"`, "fathom_subnet.new.name")
	output := w.applyInPlace(formatSubnet("new", "10.1.0.0/24") + ports + editText(ports, "db", "web", "10.0.0.1", "10.0.0.2"))
	require.Contains(t, output, "9 added, 8 changed")
}

func TestPortRequestsAnAddressThatItsSubnetGains(t *testing.T) {
	t.Parallel()
	for name, subnetProvider := range map[string]string{"same alias": "fathom", "another alias": "fathom.second"} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			network := `provider "fathom" { alias = "second" }` +
				editText(formatSubnet("main", "10.4.0.0/%v"), "}", "provider = "+subnetProvider+"\n}") +
				formatPort("%s", "[fathom_subnet.main.name]")
			w.applyConfiguration(fmt.Sprintf(network, 24, "null"))
			w.applyInPlace(fmt.Sprintf(network, 23, `["10.4.1.10"]`))
			require.Equal(t, []string{"10.4.1.10"}, w.getPort("db").Addresses)

			t.Log("the prefix is unknown until apply, and the plan is saved")
			w.applyInPlace(fmt.Sprintf(network, 23, "null"))
			w.writeFile("length.tf", `resource "terraform_data" "length" { input = 22 }`)
			w.writeFile("main.tf", fmt.Sprintf(network, "${terraform_data.length.output}", `["10.4.2.10"]`))
			w.runCommand("tofu plan -out saved.tfplan && tofu apply saved.tfplan")
			w.requireEmptyPlan()
			require.Equal(t, []string{"10.4.2.10"}, w.getPort("db").Addresses)
		})
	}
}

func TestPortReturnsToASubnetThatAnotherWriterDeleted(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	configuration := formatSubnet("main", "10.1.0.0/24") + formatPort("null", "[fathom_subnet.main.name]")
	w.applyConfiguration(configuration)
	for _, configuration := range []string{configuration, editText(configuration, "subnets", `tags = ["web"]`+"\nsubnets")} {
		w.runCommand("fathom port update db -t acme --address 10.0.0.5 && fathom subnet delete main -t acme && tofu refresh")
		w.applyInPlace(configuration)
		require.Contains(t, w.getPort("db").Addresses, "10.1.0.2")
	}
}
