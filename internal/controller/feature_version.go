package controller

import (
	"context"
	"log/slog"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/network/auth"
)

const (
	featureVersionPollInterval  = 50 * time.Millisecond
	featureVersionRetryInterval = time.Minute
)

// recordFeatureVersion keeps bootstrap.FeatureVersionFileName equal to the cluster's version until ctx ends. It also
// records a lower version, because a restore with the previous release ignores the file.
func recordFeatureVersion(ctx context.Context, credentials *auth.Credentials, shardSet *shards.Set) error {
	if credentials.Directory() == "" {
		return nil
	}
	recorded, _ := bootstrap.ReadFeatureVersion(credentials) // An unreadable file is replaced.
	for delay := featureVersionPollInterval; notify.Sleep(ctx, delay) == nil; {
		delay = featureVersionPollInterval
		version, err := shardSet.GetFeatureVersion()
		if err != nil || version == recorded {
			continue
		}
		if err := bootstrap.WriteFeatureVersion(credentials, version); err != nil {
			slog.Warn("cannot record the feature version in the credentials directory", "error", err)
			delay = featureVersionRetryInterval
			continue
		}
		recorded = version
	}
	return nil
}
