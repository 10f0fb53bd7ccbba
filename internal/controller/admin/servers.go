package admin

import (
	"context"
	"strings"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// RemoveServer implements ClusterService.
func (s *Cluster) RemoveServer(ctx context.Context, request *fathomv1.RemoveServerRequest) (*fathomv1.RemoveServerResponse, error) {
	request.Role = strings.ToLower(input.Trim(request.GetRole()))
	request.Name = strings.ToLower(input.Trim(request.GetName()))
	removal := &fathomv1.RemoveServerRequest{Role: request.Role, Name: request.Name}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_RemoveServer{RemoveServer: removal}}
	isRunning, err := fleet.QueryRunningServers(ctx, s.shards, s.upgrader.members.Hub)
	if err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	refusal := checkServerRemoval(removal, isRunning(removal.Role, removal.Name))
	_, err = s.writes.WriteSystem(ctx, request, removal.Role+"/"+removal.Name, command, refusal)
	return &fathomv1.RemoveServerResponse{}, err
}

// checkServerRemoval refuses a running server, which would interrupt its service only to be listed again.
func checkServerRemoval(removal *fathomv1.RemoveServerRequest, isRunning bool) error {
	if removal.Role != model.RoleFrontend && removal.Role != model.RoleGateway {
		return input.NewInvalidError("role", removal.Role, "expected frontend or gateway")
	}
	if isRunning {
		return input.NewError(input.FailedPrecondition, "name", removal.Name, "is a running %s; stop it first", removal.Role)
	}
	return nil
}
