package raftnode

// Any member may have been prepared with payloads for an epoch that a later one replaced before it started. All voters
// exchange hellos before the first election, so its winner has the payloads of each.

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/network/wire"
)

const (
	maxEpochPayloadsSize = 1 << 30
	// Payloads of up to one part in inlinePayloadsDivisor of a frame are part of a hello, where earlier releases expect them.
	inlinePayloadsDivisor = 4
)

// copyCluster returns a shallow copy, because payloads can be large.
func copyCluster(cluster *shardv1.Cluster) *shardv1.Cluster {
	copied := new(shardv1.Cluster)
	cluster.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	copied.ProtoReflect().SetUnknown(cluster.ProtoReflect().GetUnknown())
	return copied
}

func replaceEpochPayloads(cluster *shardv1.Cluster, payloads *shardv1.EpochPayloads) *shardv1.Cluster {
	copied := copyCluster(cluster)
	copied.EpochPayloads = payloads
	return copied
}

// addEpochPayloads returns cluster, or a copy whose payloads follow those in added, which were prepared earlier.
func addEpochPayloads(cluster *shardv1.Cluster, added *shardv1.EpochPayloads) *shardv1.Cluster {
	for _, payload := range slices.Backward(added.GetPayloads()) {
		known := cluster.EpochPayloads.GetPayloads()
		if !slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(payload, other) }) {
			cluster = replaceEpochPayloads(cluster, &shardv1.EpochPayloads{Payloads: append([][]byte{payload}, known...)})
		}
	}
	return cluster
}

// hasEpochStarted reports whether the system shard has applied this epoch's payloads.
func (e *engine) hasEpochStarted() bool {
	return e.node.ShardStatus(systemShard).Applied.Epoch == e.epoch
}

// mergeEpochPayloads learns the payloads of a peer in this epoch. Any goroutine may call it.
func (e *engine) mergeEpochPayloads(payloads *shardv1.EpochPayloads) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasEpochStarted() {
		e.node.cluster.Store(addEpochPayloads(e.node.cluster.Load(), payloads))
	}
}

// writeHello modifies hello. It sends large payloads in chunks, and none once the log has them.
func (e *engine) writeHello(conn *wire.Conn, hello *shardv1.Hello) error {
	var encoded []byte
	if payloads := hello.Cluster.EpochPayloads; payloads.SizeVT() > e.node.config.maxFrameSize/inlinePayloadsDivisor {
		hello.Cluster = replaceEpochPayloads(hello.Cluster, nil)
		if !e.hasEpochStarted() {
			encoded = mustEncode(payloads.MarshalVT())
		}
		hello.EpochPayloadsSize = uint64(len(encoded))
	}
	if err := conn.WriteMessageWithTimeout(hello, peerTimeout); err != nil {
		return err
	}
	_, err := chunkWriter{conn}.Write(encoded)
	return err
}

func readHello(conn *wire.Conn) (*shardv1.Hello, error) {
	hello := new(shardv1.Hello)
	if err := conn.ReadMessageWithTimeout(hello, peerTimeout); err != nil || hello.EpochPayloadsSize == 0 {
		return hello, err
	}
	if hello.Cluster == nil || hello.EpochPayloadsSize > maxEpochPayloadsSize {
		return nil, fmt.Errorf("epoch_payloads_size %d: expected a cluster, and at most %d bytes",
			hello.EpochPayloadsSize, maxEpochPayloadsSize)
	}
	encoded := make([]byte, hello.EpochPayloadsSize)
	if _, err := io.ReadFull(&chunkReader{conn: conn}, encoded); err != nil {
		return nil, err
	}
	hello.Cluster.EpochPayloads = new(shardv1.EpochPayloads)
	return hello, hello.Cluster.EpochPayloads.UnmarshalVT(encoded)
}
