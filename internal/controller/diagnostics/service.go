// Package diagnostics reports on the cluster and its tenants: status, traces, flows, drop counters, usage, latencies and
// audit records. It changes no state. Except for audit records, it answers without a quorum, and states how stale the
// answer may be.
package diagnostics

import (
	"fathom.example/fathom/internal/controller/admin"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/pki"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/writes"
)

// Config holds what a Service depends on.
type Config struct {
	Shards       *shards.Set
	Members      *fleet.Querier
	Writes       *writes.Pipeline
	Certificates *pki.Manager
	Cluster      *admin.Cluster
}

// Service implements fathomv1connect.DiagnosticServiceHandler, and the other services' methods for audit
// records, usage, latencies and one host's state.
type Service struct {
	shards       *shards.Set
	members      *fleet.Querier
	writes       *writes.Pipeline
	certificates *pki.Manager
	cluster      *admin.Cluster
}

// NewService returns a service that reports on the parts in config.
func NewService(config Config) *Service {
	return &Service{
		shards: config.Shards, members: config.Members, writes: config.Writes,
		certificates: config.Certificates, cluster: config.Cluster,
	}
}

// getStalenessMs returns the age of the oldest state among this controller and answers.
func (s *Service) getStalenessMs(answers ...fleet.Answer) uint64 {
	stalenessMs := uint64(s.shards.GetClusterStaleness().Milliseconds())
	for _, answer := range answers {
		stalenessMs = max(stalenessMs, uint64(answer.Response.GetStalenessMs()))
	}
	return stalenessMs
}
