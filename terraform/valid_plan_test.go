package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewPortUsesWhatAProvisionerCreatesAfterAReplacement(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(dualStackPort)
	w.writeFile("main.tf", strings.Replace(dualStackPort, `= "db"`, `= "sql"`, 1)+`
	provider "fathom" { wait_timeout = "1s" }
	resource "terraform_data" "setup" {
		input = fathom_port.db.id
		provisioner "local-exec" {
			command = "bin/fathom host enroll new --underlay-address 127.0.0.1:9 && bin/fathom subnet create new -t acme --prefix 10.1.0.0/24"
		}
	}
	resource "fathom_port" "web" {
		tenant     = "acme"
		name       = "web"
		host       = "new"
		subnets    = ["new"]
		depends_on = [terraform_data.setup]
	}`)
	require.Contains(t, w.runCommand("tofu apply -auto-approve"), "3 added, 0 changed, 1 destroyed")
}

func TestRunsOfATestFileReplaceAPort(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.writeFile("main.tf", `variable "name" {}`+strings.Replace(dualStackPort, `= "db"`, "= var.name", 1))
	const run = "run %[1]q {\ncommand = %[2]s\nvariables { name = %[1]q }\n}\n"
	w.writeFile("main.tftest.hcl", fmt.Sprintf(run, "first", "apply")+fmt.Sprintf(run, "second", "plan")+
		fmt.Sprintf(run, "third", "apply")+fmt.Sprintf(run, "fourth", "apply"))
	require.Contains(t, w.runCommand("tofu test"), "4 passed")
}

func TestPortRequestsAnAddressThatItsSubnetGains(t *testing.T) {
	w := newDualStackWorkspace(t)
	const network = `
	resource "fathom_subnet" "main" {
		tenant = "acme"
		name   = "main"
		prefix = "10.4.0.0/%d"
	}
	resource "fathom_port" "db" {
		tenant    = "acme"
		name      = "db"
		subnets   = [fathom_subnet.main.name]
		addresses = %s
	}`
	w.applyConfiguration(fmt.Sprintf(network, 24, "null"))
	w.applyConfiguration(fmt.Sprintf(network, 23, `["10.4.1.10"]`))
	w.writeFile("main.tf", fmt.Sprintf(network, 22, `["10.4.2.10"]`))
	w.runCommand("tofu plan -out saved.tfplan && tofu apply saved.tfplan && tofu plan -detailed-exitcode")
	require.Contains(t, w.runCommand("bin/fathom port get db -t acme -o json"), `"addresses": [ "10.4.2.10" ]`)

	t.Log("the prefix is unknown until apply")
	w.writeFile("main.tf", fmt.Sprintf(network, 22, "null"))
	w.runCommand("tofu apply -auto-approve -replace fathom_port.db")
	w.applyConfiguration(`resource "terraform_data" "length" { input = 21 }` +
		strings.Replace(fmt.Sprintf(network, 21, `["10.4.4.10"]`), "/21", "/${terraform_data.length.output}", 1))
	require.Contains(t, w.runCommand("bin/fathom port get db -t acme -o json"), `"addresses": [ "10.4.4.10" ]`)
}
