package raftnode

// Each node dials each peer and sends all shards' messages on that connection.
// Between two nodes, messages may be lost but are never duplicated or reordered,
// also across reconnections and restarts. Forwarding and rejoin depend on that.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/network/wire"
)

const (
	peerProtocolName    = "fathom-shard/1"
	defaultMaxFrameSize = 4 * MaxCommandSize
	// peerStatusInterval separates the heartbeats of a connection.
	peerStatusInterval = 250 * time.Millisecond
	// peerTimeout bounds a handshake, and the silence of a connection.
	peerTimeout = 2 * time.Second
)

// peerMessage is an Envelope whose Raft message, if it has one, is not encoded.
// The connection's goroutines do that work instead of the event loop.
type peerMessage struct {
	shardIndex int
	// Exactly one of raftMessage and envelope is set.
	raftMessage *raftpb.Message
	envelope    *shardv1.Envelope
	// isDeferrable lets the message share a packet with the next other one, or wait for the next poll.
	isDeferrable bool
	// reportTime is the send time of a NodeReport.
	reportTime time.Time
}

// supersedes reports whether m makes an unsent earlier message unnecessary.
func (m peerMessage) supersedes(earlier peerMessage) bool {
	return m.shardIndex == earlier.shardIndex && !m.isDeferrable &&
		m.raftMessage.GetType() == raftpb.MsgHeartbeat && earlier.raftMessage.GetType() == raftpb.MsgHeartbeat
}

func (m peerMessage) encode() *shardv1.Envelope {
	if m.raftMessage == nil {
		return &shardv1.Envelope{ShardIndex: uint32(m.shardIndex), Payload: m.envelope.Payload}
	}
	payload := &shardv1.Envelope_RaftMessage{RaftMessage: mustEncode(proto.Marshal(m.raftMessage))}
	return &shardv1.Envelope{ShardIndex: uint32(m.shardIndex), Payload: payload}
}

// estimateSize approximates the memory that the message retains, in bytes.
func (m peerMessage) estimateSize() int64 {
	size := entryOverhead + m.envelope.SizeVT()
	for _, entry := range m.raftMessage.GetEntries() {
		size += len(entry.Data)
	}
	return int64(size)
}

func (e *engine) decodeEnvelope(envelope *shardv1.Envelope) (peerMessage, error) {
	message := peerMessage{shardIndex: int(envelope.ShardIndex)}
	if message.shardIndex >= len(e.groups) {
		return message, fmt.Errorf("shard index %d is outside 0 to %d", message.shardIndex, len(e.groups)-1)
	}
	payload, isRaft := envelope.Payload.(*shardv1.Envelope_RaftMessage)
	if !isRaft {
		message.envelope = envelope
		return message, nil
	}
	message.raftMessage = new(raftpb.Message)
	return message, proto.Unmarshal(payload.RaftMessage, message.raftMessage)
}

// closeWhenDone closes conn when ctx ends or the returned function is called.
func closeWhenDone(ctx context.Context, conn *wire.Conn) func() {
	unregister := context.AfterFunc(ctx, func() { conn.Close() })
	return func() {
		unregister()
		conn.Close()
	}
}

func (e *engine) newHello(recipientID uint64) *shardv1.Hello {
	hello := &shardv1.Hello{Cluster: e.node.cluster.Load(), SenderId: e.selfID, RecipientId: recipientID}
	if refusal := e.node.refusal.Load(); refusal != nil {
		hello.EpochRefusal = refusal.Error()
	}
	return hello
}

// checkHello learns from hello, and verifies that its sender is the member that
// the certificate names and that it addresses this member.
func (e *engine) checkHello(conn *wire.Conn, hello *shardv1.Hello) error {
	if err := e.observeCluster(conn.Peer.Name, hello.Cluster); hello.EpochRefusal != "" {
		return errors.New(hello.EpochRefusal)
	} else if err != nil {
		return err
	}
	if sender := findMemberByName(e.getMembership(), conn.Peer.Name); sender == nil || sender.Id != hello.SenderId {
		return fmt.Errorf("%q with ID %d is not a member", conn.Peer.Name, hello.SenderId)
	}
	if e.selfID == 0 || hello.RecipientId != e.selfID {
		return fmt.Errorf("%q addresses member ID %d, expected %d", conn.Peer.Name, hello.RecipientId, e.selfID)
	}
	return nil
}

// dialMember connects and exchanges hellos. The connection closes when ctx ends
// or closeConn is called.
func (e *engine) dialMember(
	ctx context.Context, member Member, hello *shardv1.Hello,
) (conn *wire.Conn, closeConn func(), err error) {
	dialCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	conn, err = e.node.endpoint.Dial(dialCtx, member.PeerAddress)
	if err != nil {
		return nil, nil, err
	}
	closeConn = closeWhenDone(ctx, conn)
	if err := e.exchangeHellos(conn, member, hello); err != nil {
		closeConn()
		return nil, nil, err
	}
	return conn, closeConn, nil
}

func (e *engine) exchangeHellos(conn *wire.Conn, member Member, hello *shardv1.Hello) error {
	if conn.Peer.Name != member.Name {
		return fmt.Errorf("%q listens on %s, expected %q", conn.Peer.Name, member.PeerAddress, member.Name)
	}
	if err := e.writeHello(conn, hello); err != nil {
		return err
	}
	reply, err := readHello(conn)
	if err != nil {
		return err
	}
	return e.checkHello(conn, reply)
}
