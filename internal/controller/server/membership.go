package server

import (
	"bufio"
	"context"
	"log/slog"
	"net/netip"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/input"
)

const backupChunkSize = 1 << 20

// AddController implements ClusterService.
func (s *clusterService) AddController(
	ctx context.Context, request *fathomv1.AddControllerRequest,
) (*fathomv1.AddControllerResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, err
	}
	address, err := netip.ParseAddrPort(strings.TrimSpace(request.GetPeerAddress()))
	if err != nil {
		return nil, newError(connect.CodeInvalidArgument, "peer_address %.100q: expected IP:PORT", request.GetPeerAddress())
	}
	if err := s.shards.node.AddMember(ctx, raftnode.Member{Name: name, PeerAddress: address.String()}); err != nil {
		return nil, convertWriteError(newProposalError(err))
	}
	slog.Info("audit", "action", "AddControllerRequest", "target", name, "token", getCaller(ctx).GetName())
	return &fathomv1.AddControllerResponse{}, nil
}

// RemoveController implements ClusterService.
func (s *clusterService) RemoveController(
	ctx context.Context, request *fathomv1.RemoveControllerRequest,
) (*fathomv1.RemoveControllerResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, err
	}
	if err := s.shards.node.RemoveMember(ctx, name); err != nil {
		return nil, convertWriteError(newProposalError(err))
	}
	slog.Info("audit", "action", "RemoveControllerRequest", "target", name, "token", getCaller(ctx).GetName())
	return &fathomv1.RemoveControllerResponse{}, nil
}

// backupWriter sends each write as messages of at most backupChunkSize.
type backupWriter struct {
	stream *connect.ServerStream[fathomv1.BackupResponse]
}

func (w backupWriter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		chunk := data[written:min(written+backupChunkSize, len(data))]
		if err = w.stream.Send(&fathomv1.BackupResponse{Data: chunk}); err == nil {
			written += len(chunk)
		}
	}
	return written, err
}

// Backup implements ClusterService.
func (s *clusterService) Backup(
	ctx context.Context, _ *fathomv1.BackupRequest, stream *connect.ServerStream[fathomv1.BackupResponse],
) error {
	output := bufio.NewWriterSize(backupWriter{stream}, backupChunkSize)
	if err := s.shards.node.Backup(ctx, output); err != nil {
		return machine.ConvertError(err)
	}
	slog.Info("audit", "action", "BackupRequest", "token", getCaller(ctx).GetName())
	return output.Flush()
}
