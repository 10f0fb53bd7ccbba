// Package server implements the controller's public API: four services that read
// the local replicas of the shards, and share one pipeline for writes.
package server

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// Config holds what a Server depends on.
type Config struct {
	Credentials *auth.Credentials
	Issuer      *Issuer
	TokenKey    token.Key
	// Shards must be open, and its node must not be running yet.
	Shards *Shards
	Hub    *link.Hub
	// Claims must receive the settlements of Hub.
	Claims     *ClaimTable
	Usage      *usage.Meter
	Registerer prometheus.Registerer
	// MaxReplicaMiB limits the memory of all tenants in each frontend and gateway; 0 selects DefaultMaxReplicaMiB.
	MaxReplicaMiB int
}

// networkService implements fathomv1connect.NetworkServiceHandler.
type networkService struct {
	*versionWaiter
	shards        *Shards
	writes        *writePipeline
	authenticator *authenticator
	forwarder     *forwarder
	leaders       leaderList
}

// hostService implements fathomv1connect.HostServiceHandler.
type hostService struct {
	shards  *Shards
	members *memberQuerier
	writes  *writePipeline
	issuer  *Issuer
	claims  *ClaimTable
}

// clusterService implements fathomv1connect.ClusterServiceHandler.
type clusterService struct {
	hops        *hoptrace.Recorder
	forwarder   *forwarder
	shards      *Shards
	members     *memberQuerier
	writes      *writePipeline
	issuer      *Issuer
	inspector   *certificateInspector
	tokenKey    token.Key
	upgrader    *featureUpgrader
	backupSlots *semaphore.Weighted
	// keyActivation is nil until a step "retire" finds no blocking process.
	keyActivation atomic.Pointer[keyActivation]
}

// diagnosticService implements fathomv1connect.DiagnosticServiceHandler.
type diagnosticService struct {
	replicaSize *replicaSizeLimit
	shards      *Shards
	members     *memberQuerier
	upgrader    *featureUpgrader
	inspector   *certificateInspector
}

// Server serves the API of one controller.
type Server struct {
	config        Config
	metrics       *metrics
	authenticator *authenticator
	reads         *readAdmitter
	network       *networkService
	hosts         *hostService
	cluster       *clusterService
	diagnostics   *diagnosticService
	// forwardedConnections leads from the Raft port to serveAPI.
	forwardedConnections chan forwardedConnection
	// tasks run in the background until their context ends.
	tasks []func(context.Context)
}

// New returns a server that is not running yet.
func New(config Config) *Server {
	shards := config.Shards
	members := &memberQuerier{hub: config.Hub}
	s := &Server{config: config, metrics: newMetrics(config.Registerer, shards)}
	writes := newWritePipeline(shards, members, s.metrics, config.Usage)
	writes.replicaSize.maxMiB = cmp.Or(config.MaxReplicaMiB, DefaultMaxReplicaMiB)
	s.reads = &readAdmitter{shards: shards, members: members, admission: &writes.admission, usage: config.Usage}
	waiter := &versionWaiter{
		shards: shards, members: members, claims: config.Claims, tenantWatches: map[versionTarget]*hostWatch{},
	}
	inspector := &certificateInspector{issuer: config.Issuer, members: members}
	upgrader := &featureUpgrader{shards: shards, members: members}
	s.authenticator = &authenticator{
		shards: shards, tokenKey: config.TokenKey, metrics: s.metrics, admission: &writes.admission,
		trust: config.Issuer.Authority.Trust, minPolicyVersion: config.Credentials.GetMinPolicyVersion(),
	}
	s.network = &networkService{versionWaiter: waiter, shards: shards, writes: writes, authenticator: s.authenticator}
	s.network.forwarder = newForwarder(config)
	s.forwardedConnections = make(chan forwardedConnection)
	shards.node.AddPeerProtocol(forwardingProtocol, s.handleForwardedConnection)
	s.hosts = &hostService{shards: shards, members: members, writes: writes, issuer: config.Issuer, claims: config.Claims}
	shards.usage = config.Usage
	s.cluster = &clusterService{
		hops:        &writes.hops,
		forwarder:   s.network.forwarder,
		shards:      shards,
		members:     members,
		writes:      writes,
		issuer:      config.Issuer,
		inspector:   inspector,
		tokenKey:    config.TokenKey,
		upgrader:    upgrader,
		backupSlots: semaphore.NewWeighted(maxConcurrentBackups),
	}
	s.diagnostics = &diagnosticService{shards: shards, members: members, upgrader: upgrader, inspector: inspector}
	s.diagnostics.replicaSize = &writes.replicaSize
	s.tasks = []func(context.Context){
		shards.createInitialPacketKey,
		shards.repairAuditGaps,
		config.Issuer.maintainOwnCertificate,
		config.Issuer.importRevocations,
		inspector.inspectPeriodically,
		inspector.restorePolicyPeriodically,
		writes.runProposers,
		writes.watchLoad,
		config.Claims.wakeWatchers,
		waiter.pruneDepartures,
		waiter.pruneAddressReleases,
		waiter.recordEpochProgress,
		s.network.watchLeaders,
	}
	return s
}

// Run serves the API on listener until ctx ends.
func (s *Server) Run(ctx context.Context, listener net.Listener) error {
	// The tasks outlive ctx, because the calls in progress need them to finish.
	taskContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopTasks()
	for _, task := range s.tasks {
		tasks.Go(func() { task(taskContext) })
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.config.Shards.compareStates(ctx, stateReportInterval) })
	group.Go(func() error { return s.serveAPI(ctx, listener) })
	return group.Wait()
}
