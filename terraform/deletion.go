package main

import (
	"context"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
)

const (
	subnetDeletionTimeout       = 5 * time.Second
	subnetDeletionRetryInterval = 200 * time.Millisecond
)

// sendDeletion retries the deletion of a subnet that is in use. Terraform runs it concurrently with the update of a port that
// leaves the subnet.
func (p *fathomProvider) sendDeletion(ctx context.Context, deletion *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	deadline := time.Now().Add(subnetDeletionTimeout)
	for {
		response, err := p.client.Write(ctx, deletion.CloneVT())
		isInUse := deletion.Operations[0].GetDeleteSubnet() != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition
		if !isInUse || time.Now().After(deadline) || notify.Sleep(ctx, subnetDeletionRetryInterval) != nil {
			return response, err
		}
	}
}
