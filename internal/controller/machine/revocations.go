package machine

import (
	"errors"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/replication/feed"
)

// To make a new kind of revocation outlast a restore, add it to commandv1.Revocations, CollectRevocations and
// ApplyEpochPayload.

// discardingPublisher is the Publisher of a state machine that has no subscribers.
type discardingPublisher struct{}

func (discardingPublisher) Reset(_, _ int, _, _ uint64)         {}
func (discardingPublisher) Publish(int, uint64, []*feed.Record) {}

// NewOfflineSystem returns an empty system shard for a command that reads stored data.
func NewOfflineSystem() *System { return NewSystem(1, discardingPublisher{}) }

// CheckIncludes returns an error if s is an earlier state than other.
func (s *System) CheckIncludes(other *System) error {
	tokenVersion, _ := s.tokens.Capture()
	otherTokenVersion, _ := other.tokens.Capture()
	if tokenVersion < otherTokenVersion || s.registry.Replica().Version() < other.registry.Replica().Version() {
		return errors.New("its state is older than the backup")
	}
	return nil
}

// CollectRevocations adds to revocations what s trusts and later no longer does. Neither may be running.
func (s *System) CollectRevocations(later *System, revocations *commandv1.Revocations) {
	laterRegistry := later.registry.Replica()
	firstUnusedID := model.MakeID(laterRegistry.NextCounter(), model.SystemShard)
	for host := range s.registry.Replica().Hosts() {
		if _, exists := laterRegistry.Host(host.ID); !exists && host.ID < firstUnusedID {
			revocations.HostIds = append(revocations.HostIds, host.ID)
		}
	}
	for host := range laterRegistry.Hosts() {
		if earlier, _ := s.registry.Replica().Host(host.ID); host.Fenced && !earlier.Fenced {
			revocations.HostIds = append(revocations.HostIds, host.ID)
		}
	}
	laterVersion, laterTokens := later.tokens.Capture()
	_, earlierTokens := s.tokens.Capture()
	for _, token := range earlierTokens {
		// An evicted token may have been revoked first.
		if id := token.GetId(); !token.GetRevoked() && id <= laterVersion && later.tokens.Find(id) == nil {
			revocations.TokenIds = append(revocations.TokenIds, id)
		}
	}
	for _, token := range laterTokens {
		earlier := s.tokens.Find(token.GetId())
		switch {
		case token.GetRevoked() && !earlier.GetRevoked():
			revocations.TokenIds = append(revocations.TokenIds, token.GetId())
		case earlier == nil && token.GetTenantId() == 0:
			revocations.OperatorTokens = append(revocations.OperatorTokens, token)
		}
	}
	knownVersion := max(s.registry.Replica().PacketKeys().GetVersion(), revocations.GetPacketKeys().GetVersion())
	if laterRegistry.PacketKeys().GetVersion() > knownVersion {
		revocations.PacketKeys = laterRegistry.PacketKeys()
	}
}

// ApplyEpochPayload implements raftnode.EpochPayloadApplier. The payload is a commandv1.Revocations.
func (s *System) ApplyEpochPayload(payload []byte) {
	revocations := new(commandv1.Revocations)
	mustSucceed(revocations.UnmarshalVT(payload))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A deleted host is fenced instead, because the restored tenants may have ports on it.
	for _, id := range revocations.HostIds {
		if host, exists := s.registry.Replica().Host(id); exists {
			_, err := s.registry.UpdateHost(host.Name, catalog.HostUpdate{Fence: true})
			mustSucceed(err)
		}
	}
	revokesOperator := slices.ContainsFunc(revocations.TokenIds, func(id uint64) bool {
		token := s.tokens.Find(id)
		return token != nil && token.GetTenantId() == 0
	})
	if !revokesOperator {
		revocations.OperatorTokens = nil
	}
	s.tokens = s.tokens.Merge(revocations.OperatorTokens, revocations.TokenIds)
	if revocations.GetPacketKeys().GetVersion() > s.registry.Replica().PacketKeys().GetVersion() {
		s.registry.ReplacePacketKeys(revocations.PacketKeys)
	}
}
