// Package admin implements the operator's methods for hosts, tokens, controllers, backups and upgrades.
package admin

import (
	"context"

	"golang.org/x/sync/semaphore"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/pki"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/controller/waits"
	"fathom.example/fathom/internal/controller/writes"
)

// Config holds what Hosts and Cluster depend on.
type Config struct {
	Shards   *shards.Set
	Members  *fleet.Querier
	Writes   *writes.Pipeline
	Waiter   *waits.Waiter
	Issuer   *pki.Issuer
	TokenKey token.Key
	// GetTenant reads a tenant of any shard linearizably.
	GetTenant func(ctx context.Context, name string) (*fathomv1.Tenant, error)
}

// Hosts implements HostService, except for the diagnostic method GetHost.
type Hosts struct {
	shards  *shards.Set
	members *fleet.Querier
	writes  *writes.Pipeline
	waiter  *waits.Waiter
	issuer  *pki.Issuer
}

// NewHosts returns the methods for hosts.
func NewHosts(config Config) *Hosts {
	return &Hosts{
		shards: config.Shards, members: config.Members, writes: config.Writes, waiter: config.Waiter, issuer: config.Issuer,
	}
}

// Cluster implements the methods of ClusterService for tokens, controllers, backups and upgrades.
type Cluster struct {
	*External
	shards      *shards.Set
	writes      *writes.Pipeline
	issuer      *pki.Issuer
	tokenKey    token.Key
	getTenant   func(ctx context.Context, name string) (*fathomv1.Tenant, error)
	upgrader    *featureUpgrader
	backupSlots *semaphore.Weighted
}

// NewCluster returns the methods for the cluster.
func NewCluster(config Config) *Cluster {
	return &Cluster{
		External:    &External{shards: config.Shards, members: config.Members, writes: config.Writes},
		shards:      config.Shards,
		writes:      config.Writes,
		issuer:      config.Issuer,
		tokenKey:    config.TokenKey,
		getTenant:   config.GetTenant,
		upgrader:    &featureUpgrader{shards: config.Shards, members: config.Members},
		backupSlots: semaphore.NewWeighted(maxConcurrentBackups),
	}
}
