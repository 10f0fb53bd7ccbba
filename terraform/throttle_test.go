package main

import (
	"strings"
	"testing"
)

func TestReplacementOutlastsTheWriteQuota(t *testing.T) {
	w := newDualStackWorkspace(t)
	const ports = `
	resource "fathom_port" "vm" {
		count  = 6
		tenant = "acme"
		name   = "old-${count.index}"
	}`
	w.applyConfiguration(ports)
	w.writeFile("main.tf", strings.Replace(ports, "old", "new", 1))
	w.runCommand("tofu plan -out saved.tfplan && bin/fathom tenant update acme --max-writes-per-second 1 && tofu apply saved.tfplan")
}
