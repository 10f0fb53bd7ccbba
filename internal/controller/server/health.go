package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/shards"
)

const healthPollInterval = time.Second

var serviceNames = []string{
	fathomv1connect.NetworkServiceName,
	fathomv1connect.HostServiceName,
	fathomv1connect.ClusterServiceName,
	fathomv1connect.DiagnosticServiceName,
}

// healthChecker gives the gRPC health service the answer of /readyz.
type healthChecker struct {
	shards *shards.Set
}

// Check implements grpchealth.Checker.
func (h healthChecker) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(serviceNames, request.Service) {
		return nil, apierror.New(connect.CodeNotFound, "service %.100q: no such service", request.Service)
	}
	status := grpchealth.StatusServing
	if h.shards.CheckController() != nil {
		status = grpchealth.StatusNotServing
	}
	return &grpchealth.CheckResponse{Status: status}, nil
}

// Watch implements grpchealth.Watcher. It polls, because readiness also ends without an event, when state gets stale.
func (h healthChecker) Watch(_ context.Context, _ *grpchealth.CheckRequest, onChange func()) (stop func(), err error) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for notify.Sleep(ctx, healthPollInterval) == nil {
			onChange()
		}
	}()
	return stop, nil
}

// newReflector describes the API and the health service. Package grpchealth
// registers the latter under a private name, which a client such as grpcurl cannot call.
func newReflector() (*grpcreflect.Reflector, error) {
	files := &protoregistry.Files{}
	var err error
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		if file.Package() == "connectext.grpc.health.v1" {
			file, err = removePackagePrefix(file, "connectext.")
		}
		if err == nil {
			err = files.RegisterFile(file)
		}
		return err == nil
	})
	listNames := func() []string { return append(slices.Clone(serviceNames), grpchealth.HealthV1ServiceName) }
	return grpcreflect.NewReflector(grpcreflect.NamerFunc(listNames), grpcreflect.WithDescriptorResolver(files)), err
}

func removePackagePrefix(file protoreflect.FileDescriptor, prefix string) (protoreflect.FileDescriptor, error) {
	descriptor := protodesc.ToFileDescriptorProto(file)
	text := strings.ReplaceAll(prototext.Format(descriptor), prefix, "")
	if err := prototext.Unmarshal([]byte(text), descriptor); err != nil {
		return nil, err
	}
	return protodesc.NewFile(descriptor, nil)
}
