package simhost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cenkalti/backoff/v5"
	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/network/auth"
)

const (
	enrollmentFormatVersion = 1
	enrollmentBatchSize     = 1000
	enrollmentConcurrency   = 4
)

// enrollmentBatch is one EnrollHosts call, and the content of one file. It is saved
// before the call and after it, so that a restart repeats the call with the same keys.
type enrollmentBatch struct {
	FormatVersion int            `json:"format_version"`
	RequestID     string         `json:"request_id"`
	Hosts         []enrolledHost `json:"hosts"`
}

type enrolledHost struct {
	Number          uint32         `json:"number"`
	UnderlayAddress netip.AddrPort `json:"underlay_address"`
	Key             []byte         `json:"key"`
	PublicKey       []byte         `json:"public_key"`
	// Certificate is empty until the call has succeeded.
	Certificate []byte `json:"certificate"`
}

// Enroll enrolls the hosts of a simulator before its first start, and saves their credentials in its data directory.
func Enroll(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	_, _, err := enrollHosts(ctx, &config, filepath.Join(config.DataDirectory, "credentials"))
	return err
}

// enrollHosts returns the configured hosts in order, from directory or newly
// enrolled. It calls the API only for hosts that have no saved certificate.
func enrollHosts(
	ctx context.Context, config *Config, directory string,
) (hosts []enrolledHost, enrolledCount int, err error) {
	batches, err := loadBatches(directory)
	if err != nil {
		return nil, 0, err
	}
	added, err := prepareMissingHosts(config, batches)
	if err != nil {
		return nil, 0, err
	}
	batches = append(batches, added...)
	api, err := client.New(config.Client)
	if err != nil {
		return nil, 0, err
	}
	defer api.Close()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(enrollmentConcurrency)
	for _, batch := range batches {
		if len(batch.Hosts[0].Certificate) == 0 {
			enrolledCount += len(batch.Hosts)
			group.Go(func() error { return batch.enroll(groupContext, api, directory) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, 0, err
	}
	hosts = make([]enrolledHost, config.HostCount)
	for _, batch := range batches {
		for _, saved := range batch.Hosts {
			if index := saved.Number - config.FirstHost; index < config.HostCount {
				hosts[index] = saved
			}
		}
	}
	return hosts, enrolledCount, nil
}

func loadBatches(directory string) ([]*enrollmentBatch, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var batches []*enrollmentBatch
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		batch := &enrollmentBatch{}
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(content, batch); err != nil {
			return nil, fmt.Errorf("file %q: %w", path, err)
		}
		if batch.FormatVersion != enrollmentFormatVersion || len(batch.Hosts) == 0 {
			return nil, fmt.Errorf("file %q: format_version %d with %d hosts: expected version %d and at least one host",
				path, batch.FormatVersion, len(batch.Hosts), enrollmentFormatVersion)
		}
		batches = append(batches, batch)
	}
	return batches, nil
}

// prepareMissingHosts returns batches with new keys for the configured hosts that saved lacks.
func prepareMissingHosts(config *Config, saved []*enrollmentBatch) ([]*enrollmentBatch, error) {
	addresses := map[uint32]netip.AddrPort{}
	for _, batch := range saved {
		for _, entry := range batch.Hosts {
			addresses[entry.Number] = entry.UnderlayAddress
		}
	}
	var missing []enrolledHost
	for index := range config.HostCount {
		entry := enrolledHost{
			Number: config.FirstHost + index,
			UnderlayAddress: netip.AddrPortFrom(config.UnderlayAddress.Addr(),
				config.UnderlayAddress.Port()+uint16(index)),
		}
		if address, isSaved := addresses[entry.Number]; isSaved {
			if address != entry.UnderlayAddress {
				return nil, fmt.Errorf("underlay-address %s: host-%d is enrolled at %s, not %s",
					config.UnderlayAddress, entry.Number, address, entry.UnderlayAddress)
			}
			continue
		}
		var err error
		entry.Key, entry.PublicKey, err = auth.GenerateKey()
		if err != nil {
			return nil, err
		}
		missing = append(missing, entry)
	}
	var batches []*enrollmentBatch
	for hosts := range slices.Chunk(missing, enrollmentBatchSize) {
		batches = append(batches, &enrollmentBatch{
			FormatVersion: enrollmentFormatVersion, RequestID: client.NewRequestID(), Hosts: hosts,
		})
	}
	return batches, nil
}

// enroll repeats the call until it succeeds, is refused or ctx ends.
func (b *enrollmentBatch) enroll(ctx context.Context, api *client.Client, directory string) error {
	if err := b.save(directory); err != nil {
		return err
	}
	request := &fathomv1.EnrollHostsRequest{RequestId: b.RequestID}
	for _, entry := range b.Hosts {
		request.Hosts = append(request.Hosts, &fathomv1.HostEnrollment{
			Name:            "host-" + strconv.Itoa(int(entry.Number)),
			UnderlayAddress: entry.UnderlayAddress.String(),
			PublicKey:       entry.PublicKey,
		})
	}
	response, err := backoff.Retry(ctx, func() (*fathomv1.EnrollHostsResponse, error) {
		response, err := api.EnrollHosts(ctx, request)
		if errors.Is(err, client.ErrRefused) {
			return nil, backoff.Permanent(err)
		} else if err != nil {
			slog.Warn("enrollment failed and will be retried", "first_host", b.Hosts[0].Number, "error", err)
		}
		return response, err
	})
	if err != nil {
		return fmt.Errorf("enroll %d hosts from host-%d: %w", len(b.Hosts), b.Hosts[0].Number, err)
	}
	for index := range min(len(b.Hosts), len(response.Hosts)) {
		b.Hosts[index].Certificate = response.Hosts[index].Certificate
	}
	return b.save(directory)
}

func (b *enrollmentBatch) save(directory string) error {
	content, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, fmt.Sprintf("hosts-%d.json", b.Hosts[0].Number)), content, 0o600)
}
