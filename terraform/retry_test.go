package main

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstConflictsWaitForTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &fathomProvider{waitTimeout: 10 * retryInterval}
		errConflict := errors.New("conflict")
		// countAttempts retries a write whose first conflictCount attempts fail.
		countAttempts := func(conflictCount int) (attemptCount int, err error) {
			err = provider.retryConflict(t.Context(), func(err error) bool { return errors.Is(err, errConflict) }, func() error {
				if attemptCount++; attemptCount <= conflictCount {
					return errConflict
				}
				return nil
			})
			return attemptCount, err
		}
		for _, test := range []struct {
			conflictCount, expectedAttemptCount int
			expectedErr                         error
		}{{5, 6, nil}, {100, 11, errConflict}, {100, 1, errConflict}, {0, 1, nil}} {
			attemptCount, err := countAttempts(test.conflictCount)
			require.ErrorIs(t, err, test.expectedErr)
			require.Equal(t, test.expectedAttemptCount, attemptCount)
		}
	})
}

func TestCreationWaitsForTheDeletionOfItsNamesake(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	const guest = `
	resource "terraform_data" "guest" {
		input = fathom_port.db.id
		provisioner "local-exec" {
			when    = destroy
			command = "sleep 1"
		}
	}`
	w.applyConfiguration(dualStackPort + guest)
	require.Contains(t, w.applyConfiguration(editText(dualStackPort, `"db" {`, `"sql" {`)), "1 added, 0 changed, 2 destroyed")
}

func TestChangesOutlastTheWriteQuota(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	const ports = `
	resource "fathom_port" "vm" {
		count   = 4
		tenant  = "acme"
		name    = "old-${count.index}"
		host    = "host-1"
		subnets = ["subnet-1"]
	}`
	w.applyConfiguration(ports)
	w.writeFile("main.tf", editText(ports, "old", "new", "subnet-1", "subnet-2"))
	w.runCommand("tofu plan -replace 'fathom_port.vm[0]' -out saved.tfplan && fathom tenant update acme --max-writes-per-second 1")
	require.Contains(t, w.runCommand("tofu apply saved.tfplan"), "1 added, 3 changed, 1 destroyed")
}
