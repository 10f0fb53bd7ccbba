package machine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/feed"
)

// Steps of a packet key rotation, in order.
const (
	KeyStepAdd      = "add"
	KeyStepActivate = "activate"
	KeyStepRetire   = "retire"
)

// GetNextKeyStep returns the step that follows the registry's phase.
func GetNextKeyStep(registry *catalog.Registry) string {
	switch registry.KeyPhase() {
	case catalog.KeyPhaseDistributing:
		return KeyStepActivate
	case catalog.KeyPhaseRetiring:
		return KeyStepRetire
	default:
		return KeyStepAdd
	}
}

// SystemState is the state of the system shard, as System.Read shows it.
type SystemState struct {
	Registry *catalog.Registry
	Tokens   *token.Table
	Position raftnode.Position
	// AuthorityKey is the private key of the newest certificate authority, or nil if that is the first one.
	AuthorityKey []byte
	// IsNewestKeyPrivate reports that no process was fenced, deleted or revoked since the newest packet key was added.
	// Before feature.Version4 no snapshot has it, so it is true only if this process has applied that key's entry.
	IsNewestKeyPrivate bool
}

// System is the raftnode.StateMachine of the system shard: hosts, packet keys, tokens and the server list.
// The raftnode.Entry.Result of a command with a header is a *commandv1.Result.
type System struct {
	base
	// FenceTimes is maintained by Apply.
	FenceTimes FenceTimes

	registry           *catalog.Registry
	tokens             *token.Table
	authorityKey       []byte
	lastUncordonIndex  uint64
	previousEpochHosts previousEpochHosts
	isNewestKeyPrivate bool
	ledger             *commandv1.RevocationLedger
	// payloadLedger has the revocations of the payloads that precede StartEpoch. It is equal on all replicas.
	payloadLedger *commandv1.RevocationLedger
	// beforePayloads is nil except between ApplyEpochPayload and StartEpoch.
	beforePayloads *stateBeforePayloads
	preview        epochPreview
}

var errTokenRevoked = connect.NewError(
	connect.CodeUnauthenticated, errors.New("authorization: the bearer token is revoked"),
)

// NewSystem returns the state of a new cluster.
func NewSystem(shardCount int, publisher Publisher) *System {
	s := &System{
		base: base{
			shardIndex: model.SystemShard,
			shardCount: shardCount,
			publisher:  publisher,
			requests:   requestlog.New(nil, shardCount),
		},
		registry: catalog.NewRegistry(),
		tokens:   token.NewTable(),
		ledger:   new(commandv1.RevocationLedger),
	}
	s.resetPosition(raftnode.Position{})
	return s
}

// Read calls read with the current state, which it must neither modify nor retain.
func (s *System) Read(read func(SystemState)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	read(SystemState{
		Registry:           s.registry,
		Tokens:             s.getVisibleTokens(),
		Position:           s.position,
		AuthorityKey:       s.authorityKey,
		IsNewestKeyPrivate: s.isNewestKeyPrivate,
	})
}

// Apply implements raftnode.StateMachine.
func (s *System) Apply(entries []raftnode.Entry) {
	for index := range entries {
		s.applyEntry(&entries[index])
	}
}

func (s *System) applyEntry(entry *raftnode.Entry) {
	var command commandv1.SystemCommand
	if entry.Command != nil {
		s.decodeCommand(entry, systemCommandSchema, &command)
	}
	s.mutex.Lock()
	defer s.unlockOrRollBack()
	if s.GetFeatureVersion() < feature.Version4 && feature.Version(command.GetFeatureVersion()) >= feature.Version4 {
		// The value becomes part of the replicated state, and has so far differed between replicas.
		s.isNewestKeyPrivate = false
	}
	if entry.Command != nil {
		s.beginCommand(entry, &command, func(advance func(uint64) uint64) {
			s.registry.AdvanceCounter(advance)
			s.tokens.AdvanceCounter(advance)
		})
	}
	s.previousEpochHosts.removeHosts(s.position.Epoch, command.GetSynchronizedHosts())
	var change *statev1.RegistryChange
	if s.GetFeatureVersion() >= feature.Version4 && s.tokens.Find(command.GetHeader().GetTokenId()).GetRevoked() {
		entry.Result = newNotSavedResult(errTokenRevoked)
	} else if command.GetHeader() != nil {
		entry.Result = s.executeOnce(attempt{header: command.GetHeader()}, func() (result *commandv1.Result, err error) {
			result, change, err = s.execute(entry, &command)
			if err == nil {
				s.appendAuditEntry(entry, &command, result)
			}
			if written := result.GetToken(); written != nil {
				s.hashChange(binary.AppendUvarint(nil, written.GetVersion()))
			}
			return result, err
		})
	} else if confirmed := command.GetConfirmedFences(); confirmed != nil {
		change = s.confirmFences(confirmed)
	} else if update := command.GetServerList(); update != nil {
		if update.GetEpoch() == s.position.Epoch {
			change = s.registry.UpdateServers(entry.Index, update)
		}
	} else if reservations := command.GetReservations(); reservations != nil {
		change = s.applyReservationCommand(entry, reservations)
	} else if restored := command.GetSetCertificatePolicy(); restored != nil {
		// It fails, and changes nothing, if another controller has restored its policy first.
		_, change, _ = s.setCertificatePolicy(restored)
	} else if secret := command.GetInitialPacketKey(); secret != nil &&
		len(s.registry.Replica().PacketKeys().GetKeys()) == 0 {
		var err error
		change, err = s.registry.AddInitialPacketKey(secret, command.GetUnderlayMtu())
		mustSucceed(err)
		s.isNewestKeyPrivate = true
	}
	var records []*feed.Record
	if change != nil {
		containment.InjectPanicAtVersion(containment.SiteRegistry, model.SystemShard, change.Version)
		data, err := change.MarshalVT()
		mustSucceed(err)
		records = append(records, &feed.Record{Index: entry.Index, Data: data})
	}
	s.advancePosition(entry.Index, records)
}

func (s *System) appendAuditEntry(entry *raftnode.Entry, command *commandv1.SystemCommand, result *commandv1.Result) {
	var createdTokenID uint64
	if command.GetCreateToken() != nil {
		createdTokenID = result.GetToken().GetToken().GetId()
	}
	content := &commandv1.SystemCommand{Kind: command.GetKind()}
	if step := command.GetPacketKeyStep(); step != nil {
		withoutSecret := &commandv1.PacketKeyStep{Step: step.GetStep()}
		content.Kind = &commandv1.SystemCommand_PacketKeyStep{PacketKeyStep: withoutSecret}
	} else if change := command.GetSetCertificatePolicy(); change != nil {
		withoutKey := &commandv1.SetCertificatePolicy{Policy: change.GetPolicy()}
		content.Kind = &commandv1.SystemCommand_SetCertificatePolicy{SetCertificatePolicy: withoutKey}
	}
	encoded, err := content.MarshalVT()
	mustSucceed(err)
	s.Audit.Append(&commandv1.AuditEntry{
		Version:   entry.Index,
		Epoch:     s.position.Epoch,
		LogIndex:  entry.Index,
		LogTerm:   entry.Term,
		UnixMs:    entry.Time.UnixMilli(),
		TokenId:   command.GetHeader().GetTokenId(),
		Content:   encoded,
		RequestId: command.GetHeader().GetRequestId(),

		CreatedTokenId: createdTokenID,
	})
}

// execute returns a nil change for a command that replicas do not see, or that fails.
func (s *System) execute(
	entry *raftnode.Entry, command *commandv1.SystemCommand,
) (*commandv1.Result, *statev1.RegistryChange, error) {
	switch kind := command.GetKind().(type) {
	case *commandv1.SystemCommand_EnrollHosts:
		return s.enrollHosts(kind.EnrollHosts)
	case *commandv1.SystemCommand_UpdateHost:
		return s.updateHost(entry.Index, kind.UpdateHost)
	case *commandv1.SystemCommand_DeleteHost:
		return s.deleteHost(kind.DeleteHost)
	case *commandv1.SystemCommand_PacketKeyStep:
		change, err := s.advancePacketKeys(kind.PacketKeyStep)
		response := &fathomv1.AdvancePacketKeyRotationResponse{Version: change.GetVersion()}
		return &commandv1.Result{PacketKey: response}, change, err
	case *commandv1.SystemCommand_SetCertificatePolicy:
		return s.setCertificatePolicy(kind.SetCertificatePolicy)
	case *commandv1.SystemCommand_RemoveServer:
		change, err := s.registry.RemoveServer(entry.Index, kind.RemoveServer.GetRole(), kind.RemoveServer.GetName())
		return &commandv1.Result{}, change, err
	case *commandv1.SystemCommand_FinalizeUpgrade:
		// beginCommand has raised the version.
		return &commandv1.Result{}, nil, nil
	case *commandv1.SystemCommand_CreateToken:
		if s.GetFeatureVersion() >= feature.Version3 {
			s.ledger.TokenIds = append(s.ledger.TokenIds, s.tokens.EvictInvalid(entry.Time)...)
		}
		response, err := s.tokens.Create(kind.CreateToken, entry.Time)
		return &commandv1.Result{Token: response}, nil, err
	case *commandv1.SystemCommand_RevokeTokenName:
		response, err := s.tokens.Revoke(kind.RevokeTokenName)
		return &commandv1.Result{Token: response}, nil, err
	default:
		if result, change, isKnown, err := s.executeExternal(command); isKnown {
			return result, change, err
		}
		panic(fmt.Sprintf("log entry %d has a system command that this build does not know", entry.Index))
	}
}

func (s *System) enrollHosts(request *fathomv1.EnrollHostsRequest) (*commandv1.Result, *statev1.RegistryChange, error) {
	hosts := make([]*fathomv1.Host, len(request.GetHosts()))
	for index, host := range request.GetHosts() {
		hosts[index] = &fathomv1.Host{Name: host.GetName(), UnderlayAddress: host.GetUnderlayAddress()}
	}
	change, err := s.registry.EnrollHosts(hosts)
	if err != nil {
		return nil, nil, err
	}
	response := &fathomv1.EnrollHostsResponse{Version: change.GetVersion()}
	for _, host := range change.GetPutHosts() {
		response.Hosts = append(response.Hosts, &fathomv1.EnrolledHost{Id: host.GetId(), Name: host.GetName()})
	}
	return &commandv1.Result{Enrollment: response}, change, nil
}

func (s *System) updateHost(
	index uint64, request *fathomv1.UpdateHostRequest,
) (*commandv1.Result, *statev1.RegistryChange, error) {
	previous, err := s.registry.FindHost(request.GetName())
	if err != nil {
		return nil, nil, err
	}
	hasConfirmations := s.GetFeatureVersion() >= feature.Version5
	isNewFence := request.GetFence() && !previous.Fenced
	update := catalog.HostUpdate{
		UnderlayAddress: request.GetUnderlayAddress(), Cordoned: request.Cordoned, Fence: request.GetFence(),
	}
	if hasConfirmations && (isNewFence || request.GetStopped()) {
		update.IsFenceUnconfirmed = new(!request.GetStopped())
	}
	change, err := s.registry.UpdateHost(request.GetName(), update)
	if err != nil {
		return nil, nil, err
	}
	if request.Cordoned != nil && !request.GetCordoned() {
		s.lastUncordonIndex = index
	}
	host, err := s.registry.GetHost(request.GetName())
	mustSucceed(err)
	if request.GetFence() && !hasConfirmations {
		s.FenceTimes.RecordFence(host.GetId())
	}
	// A host that was fenced before has received no key since.
	if isNewFence || request.GetFence() && !hasConfirmations {
		s.isNewestKeyPrivate = false
	}
	return &commandv1.Result{Host: &fathomv1.HostWriteResponse{Version: change.GetVersion(), Host: host}}, change, nil
}

func (s *System) deleteHost(command *commandv1.DeleteHost) (*commandv1.Result, *statev1.RegistryChange, error) {
	host, err := s.registry.GetHost(command.GetName())
	if err != nil {
		return nil, nil, err
	}
	// After an uncordon, a port could have been bound since the host was seen empty.
	if host.GetId() != command.GetHostId() || s.lastUncordonIndex > command.GetRegistryIndex() {
		return nil, nil, connect.NewError(
			connect.CodeAborted,
			fmt.Errorf(
				"name %q: a host was uncordoned or replaced during the deletion; send a new request", command.GetName(),
			),
		)
	}
	change, err := s.registry.DeleteHost(command.GetName())
	if err != nil {
		return nil, nil, err
	}
	s.isNewestKeyPrivate = false
	s.ledger.HostIds = append(s.ledger.HostIds, host.GetId())
	return &commandv1.Result{Host: &fathomv1.HostWriteResponse{Version: change.GetVersion(), Host: host}}, change, nil
}

func (s *System) advancePacketKeys(command *commandv1.PacketKeyStep) (*statev1.RegistryChange, error) {
	step := GetNextKeyStep(s.registry)
	if command.GetStep() != step || command.GetKeySetVersion() != s.registry.Replica().PacketKeys().GetVersion() {
		return nil, connect.NewError(connect.CodeAborted,
			fmt.Errorf("step %q: the next step is %q", command.GetStep(), step))
	}
	switch step {
	case KeyStepAdd:
		change, err := s.registry.AddPacketKey(command.GetSecret())
		if err == nil {
			s.isNewestKeyPrivate = true
		}
		return change, err
	case KeyStepActivate:
		return s.registry.ActivatePacketKey()
	default:
		retired := s.registry.Replica().PacketKeys().GetKeys()[0]
		s.ledger.KeyFingerprints = append(s.ledger.KeyFingerprints, computeKeyFingerprint(retired))
		return s.registry.RetirePacketKey()
	}
}

// StartEpoch implements raftnode.StateMachine.
func (s *System) StartEpoch(position raftnode.Position) {
	s.mutex.Lock()
	defer s.unlockOrRollBack()
	s.auditKeptRevocations(position)
	s.registry.JumpEpoch(position.Epoch)
	s.tokens.JumpEpoch(position.Epoch)
	s.lastUncordonIndex = 0
	s.preview = epochPreview{}
	s.payloadLedger = nil
	s.Audit.RecordLoss(s.shardCount, s.ledger.GetRecoveryUnixMs())
	s.isNewestKeyPrivate = false
	if s.GetFeatureVersion() >= feature.Version4 {
		s.previousEpochHosts = listAllHosts(s.registry.Replica(), position.Epoch)
	} else {
		s.previousEpochHosts = listPreviousEpochHosts(s.registry.Replica(), position.Epoch)
	}
	s.startEpoch(position)
}

// Snapshot implements raftnode.StateMachine.
func (s *System) Snapshot() raftnode.SnapshotFunc {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	tokenVersion, allTokens := s.tokens.Capture()
	chunks := encodeLedger(s.ledger)
	listChunks := func() []*commandv1.SnapshotChunk {
		for tokens := range slices.Chunk(allTokens, recordsPerChunk) {
			chunks = append(chunks, &commandv1.SnapshotChunk{Tokens: tokens})
		}
		return chunks
	}
	header := &commandv1.SnapshotHeader{LastUncordonIndex: s.lastUncordonIndex, TokenVersion: tokenVersion}
	header.PreviousEpochHosts = s.previousEpochHosts.encode(s.position.Epoch)
	header.AuthorityKey = s.authorityKey
	header.IsNewestKeyPrivate = s.isNewestKeyPrivate && s.GetFeatureVersion() >= feature.Version4
	return s.newSnapshotFunc(header, s.registry.Capture().Chunks(), listChunks)
}

// Restore implements raftnode.StateMachine.
func (s *System) Restore(position raftnode.Position, snapshot io.Reader) error {
	return s.restore(position, snapshot, &s.mutex)
}

// restore holds lock while it replaces the state.
func (s *System) restore(position raftnode.Position, snapshot io.Reader, lock sync.Locker) error {
	loader := catalog.NewRegistryLoader()
	requests, loaded, err := s.readSnapshot(snapshot, loader.Load)
	if err != nil {
		return err
	}
	registry, err := loader.Finish()
	if err != nil {
		return err
	}
	lock.Lock()
	defer lock.Unlock()
	defer stopOnPanic()
	s.registry = registry
	s.tokens = token.LoadTable(loaded.GetHeader().GetTokenVersion(), loaded.GetTokens())
	s.ledger = decodeLedger(loaded)
	s.Audit.RecordLoss(s.shardCount, s.ledger.GetRecoveryUnixMs())
	s.authorityKey = loaded.GetHeader().GetAuthorityKey()
	s.isNewestKeyPrivate = loaded.GetHeader().GetIsNewestKeyPrivate()
	s.lastUncordonIndex = loaded.GetHeader().GetLastUncordonIndex()
	s.previousEpochHosts = loadPreviousEpochHosts(
		registry.Replica(), position.Epoch, loaded.GetHeader().GetPreviousEpochHosts())
	s.restoreBase(position, loaded, requests)
	return nil
}

// CaptureReplica returns the state that frontends and gateways load.
func (s *System) CaptureReplica() feed.ShardSnapshot {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return feed.ShardSnapshot{
		Epoch:  s.position.Epoch,
		Index:  s.position.Index,
		Encode: feed.NewChunkEncoder(s.registry.Capture().Chunks()),
	}
}
