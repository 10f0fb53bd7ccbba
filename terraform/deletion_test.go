package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubnetDeletionOutlastsAConcurrentPortUpdate(t *testing.T) {
	w := newDualStackWorkspace(t)
	const subnet = `resource "fathom_subnet" "old" {
		tenant = "acme"
		name   = "old"
		prefix = "10.1.0.0/24"
	}`
	const port = `
	resource "terraform_data" "delay" {
		triggers_replace = %[1]q
		provisioner "local-exec" { command = "sleep 1" }
	}
	resource "fathom_port" "db" {
		tenant     = "acme"
		name       = "db"
		addresses  = [%[1]q]
		depends_on = [terraform_data.delay]
	}`
	w.applyConfiguration(subnet)
	w.applyConfiguration(subnet + fmt.Sprintf(port, "10.1.0.99"))
	require.Contains(t, w.applyConfiguration(fmt.Sprintf(port, "10.0.0.10")), "1 added, 1 changed, 2 destroyed")
}
