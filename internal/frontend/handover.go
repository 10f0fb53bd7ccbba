package frontend

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/network/auth"
)

// HandoverFileName is the file in a credentials directory that holds a queryv1.Handover between two processes. Without it,
// or with that of an earlier process, the frontend's start raises the baseline of the server list.
const HandoverFileName = "sessions.bin"

// takeHandover returns nil if there is no readable handover. It deletes the file, which is of no use to a later process.
func takeHandover(credentials *auth.Credentials) *queryv1.Handover {
	if credentials.Directory() == "" {
		return nil
	}
	path := filepath.Join(credentials.Directory(), HandoverFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var handover *queryv1.Handover
	if err == nil {
		handover, err = decodeHandover(content)
	}
	if err = errors.Join(err, os.Remove(path)); err != nil {
		slog.Warn("cannot take over the sessions of the previous process", "path", path, "error", err)
		return nil
	}
	return handover
}

// saveHandover ends all sessions. It writes no file while the cluster has no server list, so none before an upgrade is final.
func (s *server) saveHandover(credentials *auth.Credentials) {
	var handover *queryv1.Handover
	s.callExclusively(func() {
		if s.follower.State.Registry.Servers().IsActive() && credentials.Directory() != "" {
			handover = s.core.HandOverSessions()
		}
	})
	if handover == nil {
		return
	}
	handover.ProcessId = s.follower.GetProcessID()
	path := filepath.Join(credentials.Directory(), HandoverFileName)
	content, err := encodeHandover(handover)
	if err == nil {
		err = durable.WriteFile(path, content, 0o600)
	}
	if err != nil {
		slog.Warn("cannot hand over the sessions to the next process", "path", path, "error", err)
	}
}

// encodeHandover appends a checksum, because a handover that lacks a session would let a wait end early.
func encodeHandover(handover *queryv1.Handover) ([]byte, error) {
	content, err := handover.MarshalVT()
	return binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content)), err
}

func decodeHandover(content []byte) (*queryv1.Handover, error) {
	const checksumSize = 8
	size := len(content) - checksumSize
	if size < 0 || xxhash.Sum64(content[:size]) != binary.LittleEndian.Uint64(content[size:]) {
		return nil, errors.New("the checksum does not match")
	}
	handover := &queryv1.Handover{}
	return handover, handover.UnmarshalVT(content[:size])
}
