// Package bootstrap creates and reads the files that define a cluster.
package bootstrap

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	// FileName is the bootstrap file in a controller's credentials directory.
	FileName = "bootstrap.json"
	// ClientConfigFileName is the operator's client configuration in the cluster directory.
	ClientConfigFileName = "client.yaml"
	// DefaultTenantShardCount is the default Options.TenantShardCount.
	DefaultTenantShardCount = 30

	formatVersion = 1
)

// File is the content of a bootstrap file. It is equal on all controllers, and secret.
type File struct {
	FormatVersion int `json:"format_version"`
	raftnode.Bootstrap
	// TokenKey signs API tokens.
	TokenKey token.Key `json:"token_key"`
	// UnderlayMTU is stored in the registry when the cluster first starts. Zero means the default.
	UnderlayMTU int `json:"underlay_mtu,omitempty"`
}

// Controller describes one initial member.
type Controller struct {
	Name        string
	APIAddress  netip.AddrPort
	PeerAddress netip.AddrPort
}

// ListMembers converts controllers to the members of a raftnode.Bootstrap.
func ListMembers(controllers []Controller) (members []raftnode.Member) {
	for _, controller := range controllers {
		members = append(members, raftnode.Member{Name: controller.Name, PeerAddress: controller.PeerAddress.String()})
	}
	return members
}

// Options describes a new cluster.
type Options struct {
	Controllers []Controller
	// TenantShardCount cannot change later. Zero means DefaultTenantShardCount.
	TenantShardCount int
	// UnderlayMTU cannot change later. Zero means geneve.DefaultUnderlayMTU.
	UnderlayMTU int
}

// CreateCluster writes the files of a new cluster and returns its authority:
//
//	directory/client.yaml  endpoints, CA certificate and the operator token
//	directory/ca.crt
//	directory/NAME/        for each controller: ca.crt, ca.key, tls.crt, tls.key, bootstrap.json
//
// It refuses to replace an existing cluster's files.
func CreateCluster(directory string, options Options) (*auth.Authority, error) {
	if options.TenantShardCount == 0 {
		options.TenantShardCount = DefaultTenantShardCount
	}
	if options.TenantShardCount < 1 || options.TenantShardCount >= raftnode.MaxShardCount {
		return nil, fmt.Errorf(
			"tenant shard count %d: expected 1 to %d", options.TenantShardCount, raftnode.MaxShardCount-1,
		)
	}
	if _, err := geneve.ComputeTenantMTU(options.UnderlayMTU); err != nil {
		return nil, err
	}
	authority, err := auth.NewAuthority()
	if err != nil {
		return nil, err
	}
	file := &File{
		FormatVersion: formatVersion,
		Bootstrap: raftnode.Bootstrap{
			ClusterID:    authority.ClusterID(),
			ShardCount:   options.TenantShardCount + 1,
			ReplicaCount: raftnode.DefaultReplicaCount,
			Members:      ListMembers(options.Controllers),
		},
		TokenKey:    make(token.Key, token.KeySize),
		UnderlayMTU: options.UnderlayMTU,
	}
	rand.Read(file.TokenKey)
	config := client.Config{CACertificate: string(authority.EncodePEM()), Token: file.TokenKey.Sign(token.InitialID)}
	outputNames := []string{ClientConfigFileName, auth.AuthorityCertificateFile}
	for _, controller := range options.Controllers {
		config.Endpoints = append(config.Endpoints, controller.APIAddress.String())
		outputNames = append(outputNames, filepath.Join(controller.Name, auth.KeyFile))
	}
	if err := file.Validate(); err != nil {
		return nil, err
	}
	for _, name := range outputNames {
		if _, err := os.Stat(filepath.Join(directory, name)); !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("directory %q: %s already exists", directory, name)
		}
	}
	for _, controller := range options.Controllers {
		controllerDirectory := filepath.Join(directory, controller.Name)
		if err := file.WriteControllerDirectory(controllerDirectory, authority, controller); err != nil {
			return nil, err
		}
	}
	certificatePath := filepath.Join(directory, auth.AuthorityCertificateFile)
	if err := durable.WriteFile(certificatePath, authority.EncodePEM(), 0o644); err != nil {
		return nil, err
	}
	return authority, config.Save(filepath.Join(directory, ClientConfigFileName))
}

// WriteControllerDirectory writes everything that controller needs to start, with a new key and certificate.
func (f *File) WriteControllerDirectory(directory string, authority *auth.Authority, controller Controller) error {
	credentials, err := authority.IssueCredentials(auth.RoleController, controller.Name, controller.APIAddress.Addr())
	if err != nil {
		return err
	}
	if err := errors.Join(authority.Save(directory), credentials.Save(directory)); err != nil {
		return err
	}
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, FileName), append(data, '\n'), 0o600)
}

// LoadFile reads the bootstrap file at path.
func LoadFile(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read bootstrap file: %w", err)
	}
	var file File
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&file)
	switch {
	case err != nil:
	case file.FormatVersion != formatVersion:
		err = fmt.Errorf("format_version %d: expected %d", file.FormatVersion, formatVersion)
	case len(file.TokenKey) != token.KeySize:
		err = fmt.Errorf("token_key of %d bytes: expected %d", len(file.TokenKey), token.KeySize)
	default:
		_, err = geneve.ComputeTenantMTU(file.UnderlayMTU)
		err = errors.Join(err, file.Validate())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file, nil
}
