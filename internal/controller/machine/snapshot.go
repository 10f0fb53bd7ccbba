package machine

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/model/feature"
)

const (
	// recordsPerChunk keeps chunks small.
	recordsPerChunk = 256
	maxChunkSize    = 256 << 20
)

// newSnapshotFunc captures the request log, and returns a function that encodes
// it with header, catalogChunks and the result of listChunks. The caller holds the mutex.
func (b *base) newSnapshotFunc(
	header *commandv1.SnapshotHeader, catalogChunks iter.Seq2[[]byte, error],
	listChunks func() []*commandv1.SnapshotChunk,
) raftnode.SnapshotFunc {
	clock, segments := b.requests.Capture()
	containment.InjectPanic(containment.SiteSnapshotWrite, uint64(b.shardIndex))
	header.FeatureVersion = uint32(max(b.GetFeatureVersion(), feature.Version1))
	header.RequestClock = clock
	header.StateHash = b.hash.value
	chunks := []*commandv1.SnapshotChunk{{Header: header}}
	chunks = append(chunks, b.lineage.encodeChunks()...)
	for _, segment := range segments {
		chunks = append(chunks, &commandv1.SnapshotChunk{RequestSegment: segment})
	}
	return func(output io.Writer) error {
		// The log entries that the snapshot replaces will not be replayed. If the sync fails, the store reports that
		// itself, and copies from other controllers what a crash then loses.
		_ = b.Audit.Sync()
		// protodelim.MarshalTo would allocate the size of the whole snapshot.
		var buffer []byte
		writeChunk := func(chunk *commandv1.SnapshotChunk) error {
			size := chunk.SizeVT()
			buffer = slices.Grow(binary.AppendUvarint(buffer[:0], uint64(size)), size)
			buffer = buffer[:len(buffer)+size]
			_, err := chunk.MarshalToSizedBufferVT(buffer)
			if err == nil {
				_, err = output.Write(buffer)
			}
			return err
		}
		for _, chunk := range append(chunks, listChunks()...) {
			if err := writeChunk(chunk); err != nil {
				return err
			}
		}
		for encoded, err := range catalogChunks {
			if err == nil {
				err = writeChunk(&commandv1.SnapshotChunk{Catalog: encoded})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// readSnapshot passes the catalog's chunks to loadCatalog. It returns the request
// log, and one chunk that has the header and the concatenated repeated fields.
func (b *base) readSnapshot(
	input io.Reader, loadCatalog func([]byte) error,
) (*requestlog.Log, *commandv1.SnapshotChunk, error) {
	reader := bufio.NewReader(input)
	merged, err := readChunk(reader)
	if err != nil {
		return nil, nil, fmt.Errorf("snapshot header: %w", err)
	}
	if merged.GetHeader() == nil {
		return nil, nil, errors.New("snapshot does not start with a header")
	}
	containment.InjectPanic(containment.SiteSnapshotLoad, uint64(b.shardIndex))
	requests := requestlog.New(merged.GetHeader().GetRequestClock(), b.shardCount)
	for {
		chunk, err := readChunk(reader)
		switch {
		case errors.Is(err, io.EOF):
			return requests, merged, nil
		case err != nil:
		case len(chunk.GetCatalog()) > 0:
			err = loadCatalog(chunk.GetCatalog())
		case chunk.GetRequestSegment() != nil:
			err = requests.LoadSegment(chunk.GetRequestSegment())
		default:
			merged.AuditLogs = append(merged.AuditLogs, chunk.GetAuditLogs()...)
			merged.Departures = append(merged.Departures, chunk.GetDepartures()...)
			merged.Tokens = append(merged.Tokens, chunk.GetTokens()...)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("snapshot chunk: %w", err)
		}
	}
}

// readChunk returns io.EOF only at a chunk boundary.
func readChunk(reader *bufio.Reader) (*commandv1.SnapshotChunk, error) {
	chunk := &commandv1.SnapshotChunk{}
	if err := (protodelim.UnmarshalOptions{MaxSize: maxChunkSize}).UnmarshalFrom(reader, chunk); err != nil {
		return nil, err
	}
	if header := chunk.GetHeader(); header != nil {
		if err := checkFeatureVersion(header.GetFeatureVersion()); err != nil {
			return nil, newUnknownContentError(err)
		}
	}
	if len(chunk.ProtoReflect().GetUnknown())+len(chunk.GetHeader().ProtoReflect().GetUnknown()) > 0 {
		return nil, newUnknownContentError(errors.New("unknown field"))
	}
	return chunk, nil
}
