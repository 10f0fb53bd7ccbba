// Package server serves the controller's public API over HTTP, and wires the packages that implement its methods.
//
// It accepts and renews connections, bounds the calls and bytes that each account has in progress, runs write streams,
// and forwards the calls of a tenant whose shard has no local replica.
package server

import (
	"context"
	"net"
	"sync"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/admin"
	"fathom.example/fathom/internal/controller/diagnostics"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/pki"
	"fathom.example/fathom/internal/controller/reads"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/controller/waits"
	"fathom.example/fathom/internal/controller/writes"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// Config holds what a Server depends on.
type Config struct {
	Credentials *auth.Credentials
	Issuer      *pki.Issuer
	TokenKey    token.Key
	// Shards must be open, and its node must not be running yet.
	Shards *shards.Set
	Hub    *link.Hub
	// Claims must receive the settlements of Hub.
	Claims     *waits.ClaimTable
	Registerer prometheus.Registerer
	Hops       *hoptrace.Recorder
	// MaxReplicaMiB limits the memory of all tenants in each frontend and gateway; 0 selects DefaultMaxReplicaMiB.
	MaxReplicaMiB int
	// InitialUnderlayMTU is stored in the registry of a new cluster.
	InitialUnderlayMTU int
}

// networkService implements fathomv1connect.NetworkServiceHandler. Its own method is StreamWrites.
type networkService struct {
	*reads.Reader
	*writes.Pipeline
	*waits.Waiter
	*diagnostics.Service
	shards        *shards.Set
	authenticator *access.Authenticator
	forwarder     *callForwarder
	leaders       leaderList
}

// hostService implements fathomv1connect.HostServiceHandler.
type hostService struct {
	*admin.Hosts
	*diagnostics.Service
}

// clusterService implements fathomv1connect.ClusterServiceHandler.
type clusterService struct {
	*admin.Cluster
	*pki.Manager
	*diagnostics.Service
}

// Server serves the API of one controller.
type Server struct {
	config      Config
	metrics     *callMetrics
	limiter     *callLimiter
	admitRead   connect.UnaryInterceptorFunc
	network     *networkService
	hosts       hostService
	cluster     clusterService
	diagnostics *diagnostics.Service
	// forwardedConnections leads from the Raft port to serveAPI.
	forwardedConnections chan forwardedConnection
	// tasks run in the background until their context ends.
	tasks []func(context.Context)
}

// New returns a server that is not running yet.
func New(config Config) *Server {
	set := config.Shards
	registerer := prometheus.WrapRegistererWithPrefix(metricPrefix, config.Registerer)
	members := fleet.NewQuerier(config.Hub, set.Node)
	authenticator := access.NewAuthenticator(set, config.TokenKey, config.Issuer.Authority.Trust, config.Credentials.GetMinPolicyVersion())
	reader := reads.NewReader(set, members)
	pipeline := writes.NewPipeline(writes.Config{
		Shards: set, Hub: config.Hub, Usage: set.Usage, Hops: config.Hops, Registerer: registerer,
		MaxReplicaMiB: config.MaxReplicaMiB,
	})
	waiter := waits.NewWaiter(set, members, config.Claims)
	waiter.RegisterMetrics(config.Registerer)
	forwarder := newCallForwarder(config, reader, waiter)
	certificates := pki.NewManager(config.Issuer, members, pipeline, config.InitialUnderlayMTU)
	administration := admin.Config{
		Shards: set, Members: members, Writes: pipeline, Waiter: waiter, Issuer: config.Issuer,
		TokenKey: config.TokenKey, GetTenant: forwarder.getTenant,
	}
	cluster := admin.NewCluster(administration)
	reports := diagnostics.NewService(diagnostics.Config{
		Shards: set, Members: members, Writes: pipeline, Certificates: certificates, Cluster: cluster,
	})
	metrics := newCallMetrics(registerer, set)
	s := &Server{
		config:    config,
		metrics:   metrics,
		limiter:   &callLimiter{authenticator: authenticator, metrics: metrics, admission: &pipeline.Admission},
		admitRead: reads.NewAdmissionInterceptor(set, config.Hub, &pipeline.Admission, set.Usage),
		network: &networkService{
			Reader: reader, Pipeline: pipeline, Waiter: waiter, Service: reports,
			shards: set, authenticator: authenticator, forwarder: forwarder,
		},
		hosts:       hostService{admin.NewHosts(administration), reports},
		cluster:     clusterService{cluster, certificates, reports},
		diagnostics: reports,

		forwardedConnections: make(chan forwardedConnection),
	}
	s.tasks = []func(context.Context){
		set.RaiseUnsupportedVersion, set.Audit.RepairGaps, certificates.Run, pipeline.Run, waiter.Run, s.network.watchLeaders,
		cluster.RunReleases,
	}
	set.Node.AddPeerProtocol(forwardingProtocol, s.handleForwardedConnection)
	return s
}

// Run serves the API on listener until ctx ends.
func (s *Server) Run(ctx context.Context, listener net.Listener) error {
	// The tasks outlive ctx, because the calls in progress need them to finish.
	taskContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopTasks()
	tasks.Go(func() { notify.RunAll(taskContext, s.tasks...) })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return shards.RunStateComparison(ctx, s.config.Shards) })
	group.Go(func() error { return s.serveAPI(ctx, listener) })
	return group.Wait()
}
