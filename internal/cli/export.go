package cli

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/cli/manifest"
)

const (
	// maxConflictAttemptCount bounds the attempts of apply and export while others write to the tenant.
	maxConflictAttemptCount = 5
	maxConcurrentPortReads  = 32

	ignoreWritesFlag = "ignore-concurrent-writes"
	ignoreWritesHint = "repeat the command, or use --" + ignoreWritesFlag
)

// tenantReader reads whole tenants.
type tenantReader struct {
	writer
	ignoresConcurrentWrites bool
	// latestVersion is the version at the end of the last readTenant. It includes every change that the call saw.
	latestVersion uint64
}

func (r *tenantReader) addIgnoreWritesFlag() {
	r.flags.BoolVar(
		&r.ignoresConcurrentWrites, ignoreWritesFlag, false,
		"proceed even if the tenant's version changes while it is read",
	)
}

// portReader returns ports of the tenant in order of name.
type portReader func(context.Context) ([]*fathomv1.Port, error)

func (r *tenantReader) listPorts(ctx context.Context) ([]*fathomv1.Port, error) {
	return fetchPortsWithUniqueNames(ctx, r.fetchPorts)
}

// fetchPortsWithUniqueNames returns all ports in order of name. It starts again if a port has taken the name with which
// an earlier page listed another, because a manifest identifies a port by its name.
func fetchPortsWithUniqueNames(ctx context.Context, fetch pageFunc) ([]*fathomv1.Port, error) {
	for range maxConflictAttemptCount {
		list, err := fetchAllPages(ctx, fetch)
		if err != nil {
			return nil, err
		}
		ports := list.(*fathomv1.ListPortsResponse).GetPorts()
		slices.SortFunc(ports, func(a, b *fathomv1.Port) int { return cmp.Compare(a.Name, b.Name) })
		if len(slices.CompactFunc(ports, func(a, b *fathomv1.Port) bool { return a.Name == b.Name })) == len(ports) {
			return ports, nil
		}
	}
	return nil, fmt.Errorf("ports took each other's names during each of %d reads; repeat the command", maxConflictAttemptCount)
}

// selectPorts returns a reader of those of the named ports that exist.
func (r *tenantReader) selectPorts(names []string) portReader {
	return func(ctx context.Context) ([]*fathomv1.Port, error) {
		var group errgroup.Group
		group.SetLimit(maxConcurrentPortReads)
		ports := make([]*fathomv1.Port, len(names))
		for index, name := range slices.Sorted(slices.Values(names)) {
			group.Go(func() (err error) {
				ports[index], err = r.client.GetPort(ctx, &fathomv1.GetRequest{Tenant: r.tenant, Name: name})
				if connect.CodeOf(err) == connect.CodeNotFound {
					return nil
				}
				return err
			})
		}
		err := group.Wait()
		return slices.DeleteFunc(ports, func(port *fathomv1.Port) bool { return port == nil }), err
	}
}

// readTenant returns the tenant, read first, and then its resources. Each port is as of some version during the call.
// The other sections are read again until they are as of one version, or equal twice in succession.
func (r *tenantReader) readTenant(ctx context.Context, readPorts portReader) (*fathomv1.Tenant, *manifest.Manifest, error) {
	tenant, err := r.client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: r.tenant})
	if err != nil {
		return nil, nil, err
	}
	ports, err := readPorts(ctx)
	if err != nil {
		return nil, nil, err
	}
	var previous *manifest.Manifest
	previousVersion := tenant.Version
	for range maxConflictAttemptCount {
		resources, err := r.listResourcesExceptPorts(ctx)
		if err != nil {
			return nil, nil, err
		}
		latest, err := r.client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: r.tenant})
		if err != nil {
			return nil, nil, err
		}
		if latest.Id != tenant.Id {
			break
		}
		withoutPorts := manifest.FromResources(tenant, resources)
		if r.ignoresConcurrentWrites || latest.Version == previousVersion || reflect.DeepEqual(withoutPorts, previous) {
			r.latestVersion = latest.Version
			for _, port := range ports {
				resources = append(resources, port)
			}
			return tenant, manifest.FromResources(tenant, resources), nil
		}
		previous, previousVersion = withoutPorts, latest.Version
	}
	return nil, nil, fmt.Errorf("tenant %q changed during each read; %s", r.tenant, ignoreWritesHint)
}

func (r *tenantReader) listResourcesExceptPorts(ctx context.Context) (resources []proto.Message, _ error) {
	for _, kind := range kinds.All {
		if kind == kinds.Port {
			continue
		}
		response, err := fetchAllPages(ctx, r.makeResourceFetcher(kind))
		if err != nil {
			return nil, err
		}
		fields := response.ProtoReflect().Descriptor().Fields()
		list := response.ProtoReflect().Get(fields.ByName(protoreflect.Name(kind.Plural))).List()
		for index := range list.Len() {
			resources = append(resources, list.Get(index).Message().Interface())
		}
	}
	return resources, nil
}

func newTenantExportCommand() *cobra.Command {
	r := &tenantReader{}
	command := r.newCommand(
		"export NAME",
		"Print a tenant in the format of `fathom apply`",
		func(ctx context.Context, arguments []string) error {
			r.tenant = arguments[0]
			_, content, err := r.readTenant(ctx, r.listPorts)
			if err != nil {
				return err
			}
			content.AddBaseline()
			if r.format != "json" {
				return content.WriteYAML(r.stdout)
			}
			values, err := content.ToMap()
			if err != nil {
				return err
			}
			return r.printObject(values)
		},
	)
	r.addIgnoreWritesFlag()
	command.ValidArgsFunction = r.completeNames("tenants", r.fetchTenants)
	return command
}
