// Package pki manages the cluster's certificates and packet keys.
//
// The system shard holds the signed certificate policy, with the authorities and revocations, and the packet key set.
// Issuer signs certificates under that policy, and repairs it after a restore or recovery. Manager implements the API
// methods that issue and revoke certificates, and that replace an authority or a packet key step by step.
package pki

import (
	"context"
	"sync/atomic"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/writes"
)

// Manager implements the methods of ClusterService for certificates and packet keys.
type Manager struct {
	shards             *shards.Set
	members            *fleet.Querier
	writes             *writes.Pipeline
	issuer             *Issuer
	inspector          *certificateInspector
	initialUnderlayMTU int
	// keyActivation is nil until a step "retire" finds no blocking process.
	keyActivation atomic.Pointer[keyActivation]
}

// NewManager returns a manager of the issuer's cluster. A new cluster gets initialUnderlayMTU with its first packet key.
func NewManager(issuer *Issuer, members *fleet.Querier, pipeline *writes.Pipeline, initialUnderlayMTU int) *Manager {
	return &Manager{
		shards: issuer.Shards, members: members, writes: pipeline, issuer: issuer,
		inspector: &certificateInspector{issuer: issuer, members: members}, initialUnderlayMTU: initialUnderlayMTU,
	}
}

// Run creates the first packet key, renews this controller's certificate, and keeps the policy complete, until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	notify.RunAll(ctx, m.createInitialPacketKey, m.issuer.maintainOwnCertificate, m.issuer.importRevocations,
		m.inspector.inspectPeriodically, m.inspector.restorePolicyPeriodically)
}
