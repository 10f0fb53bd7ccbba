// Package link connects each frontend and gateway to every controller. Positions
// and load go up a link, and queries come down. From its links a controller's Hub
// derives the gateway pool and the stable positions, without consensus.
package link

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
)

const (
	// reportInterval is the maximum time between two messages in either direction.
	reportInterval = 100 * time.Millisecond
	// gatewayAcknowledgeInterval is the minimum time between two reports of a gateway. It adds to version latency.
	gatewayAcknowledgeInterval = 5 * time.Millisecond
	// linkTimeout closes a silent link.
	linkTimeout = 3 * time.Second
	redialDelay = 200 * time.Millisecond
)

// Config configures the links of one frontend or gateway.
type Config struct {
	Credentials *auth.Credentials
	// LocalAddress, if valid, is the source address of connections.
	LocalAddress netip.Addr
	// ListControllers returns the current feed addresses, as feed.Subscriber.ListControllers does.
	ListControllers func() []string
	// GetInfo is called for each controller about every 100 ms, concurrently.
	GetInfo func() *feedv1.MemberInfo
	// HandleQuery runs in its own goroutine. Its context ends when the controller stops waiting.
	HandleQuery func(ctx context.Context, query []byte) ([]byte, error)
}

// Link maintains a connection to every controller.
type Link struct {
	config   Config
	endpoint *wire.Endpoint
	changed  notify.Signal

	mutex        sync.Mutex
	acknowledged model.Positions
}

// NewLink returns a link that starts with Run.
func NewLink(config Config) *Link {
	endpoint := wire.NewEndpoint(config.Credentials, feed.Protocol, auth.RoleController)
	endpoint.LocalAddress = config.LocalAddress
	return &Link{config: config, endpoint: endpoint}
}

// Acknowledge tells the controllers that positions are in force here. It does not block or retain positions.
func (l *Link) Acknowledge(positions model.Positions) {
	l.mutex.Lock()
	previous := l.acknowledged
	l.acknowledged = previous.Advance(positions)
	l.mutex.Unlock()
	// Only the acknowledgements of gateways are urgent.
	if l.config.Credentials.Identity().Role == auth.RoleGateway && !previous.Covers(positions) {
		l.changed.Broadcast()
	}
}

// Run keeps the connections until ctx ends.
func (l *Link) Run(ctx context.Context) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	var activeAddresses sync.Map
	for {
		for _, address := range l.config.ListControllers() {
			if _, isActive := activeAddresses.LoadOrStore(address, true); !isActive {
				connections.Go(func() {
					defer activeAddresses.Delete(address)
					slog.Debug("member link ended", "controller", address, "error", l.connect(ctx, address))
				})
			}
		}
		if notify.Sleep(ctx, redialDelay/2+rand.N(redialDelay/2)) != nil {
			return nil
		}
	}
}

func (l *Link) connect(ctx context.Context, address string) error {
	dialContext, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	conn, err := l.endpoint.Dial(dialContext, address)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.WriteMessage(&feedv1.Hello{IsMemberLink: true}); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	group.Go(func() error { return l.sendReports(ctx, conn) })
	group.Go(func() error { return l.answerQueries(ctx, conn) })
	return group.Wait()
}

func (l *Link) sendReports(ctx context.Context, conn *wire.Conn) error {
	var infoSentAt time.Time
	var sent model.Positions
	return l.changed.RunCoalesced(ctx, gatewayAcknowledgeInterval, reportInterval, func() error {
		var report feedv1.LinkReport
		l.mutex.Lock()
		acknowledged := l.acknowledged
		l.mutex.Unlock()
		if acknowledged.Epoch != sent.Epoch || !slices.Equal(acknowledged.Indexes, sent.Indexes) {
			report.Acknowledged, sent = acknowledged.Encode(), acknowledged
		}
		if time.Since(infoSentAt) >= reportInterval {
			report.Info = l.config.GetInfo()
			report.Info.FeatureVersion = uint32(feature.Latest)
			infoSentAt = time.Now()
		}
		return conn.WriteMessage(&report)
	})
}

func (l *Link) answerQueries(ctx context.Context, conn *wire.Conn) error {
	var cancellations sync.Map
	for {
		var command feedv1.LinkCommand
		if err := conn.ReadMessageWithTimeout(&command, linkTimeout); err != nil {
			return err
		}
		if command.IsCancellation {
			if cancel, isRunning := cancellations.Load(command.QueryId); isRunning {
				cancel.(context.CancelFunc)()
			}
		} else if command.QueryId != 0 {
			queryContext, cancel := context.WithCancel(ctx)
			cancellations.Store(command.QueryId, cancel)
			go func() {
				defer cancellations.Delete(command.QueryId)
				defer cancel()
				body, err := l.config.HandleQuery(queryContext, command.Query)
				answer := &feedv1.Answer{QueryId: command.QueryId, Body: body}
				if err != nil {
					answer.Error = err.Error()
				}
				if conn.WriteMessage(&feedv1.LinkReport{Answer: answer}) != nil {
					conn.Close()
				}
			}()
		}
	}
}
