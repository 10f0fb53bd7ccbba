package renewal

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// CheckInterval is the longest time for which a process has a policy and does not apply it.
	CheckInterval = time.Second
	// A certificate is renewed at a random time between these shares of its lifetime.
	earliestRenewalShare = 0.4
	latestRenewalShare   = 0.6
	// minHostDelay lets the frontends change their authority first, so that a host reconnects only once.
	minHostDelay          = 2 * CheckInterval
	maxConcurrentRenewals = 16
)

var retryDelays = backoff.Exponential{Min: time.Second, Max: 5 * time.Minute}

// Renewer maintains the credentials of one process or simulated host.
type Renewer struct {
	Credentials *auth.Credentials
	// GetPolicy returns the newest certificate policy that the process has received, or nil.
	GetPolicy func() *certificatev1.Policy
	Renew     RenewFunc
	// MayPeersLackPolicy, if set, postpones a renewal that only the policy asks for, while the certificate is valid.
	MayPeersLackPolicy func() bool

	// jitter is from 0 to 1, and is this process's position in each renewal window.
	jitter float64
	// policyTime is when the policy with policyVersion was first seen.
	policyVersion uint64
	policyTime    time.Time
	retryDelay    time.Duration
	retryTime     time.Time
}

// Run maintains the credentials of renewers until ctx ends.
func Run(ctx context.Context, renewers ...*Renewer) {
	for _, r := range renewers {
		r.jitter = rand.Float64()
		r.policyVersion = r.Credentials.Trust().GetPolicy().Version
	}
	// Saving a policy and renewing a certificate can block, which must not delay a later revocation.
	lateChecks := time.NewTicker(2 * CheckInterval)
	defer lateChecks.Stop()
	var adopter sync.WaitGroup
	defer adopter.Wait()
	adopter.Go(func() { adoptPolicies(ctx, lateChecks.C, renewers) })
	for {
		lateChecks.Reset(2 * CheckInterval)
		var group errgroup.Group
		group.SetLimit(maxConcurrentRenewals)
		for _, r := range renewers {
			r.applyPolicy()
			if now := time.Now(); !r.isRenewalDue(now) {
				r.retryDelay = 0
			} else if !now.Before(r.retryTime) {
				group.Go(func() error { return r.renewCertificate(ctx) })
			}
		}
		// Each renewer logs and retries its own failure.
		_ = group.Wait()
		if notify.Sleep(ctx, CheckInterval) != nil {
			return
		}
	}
}

// adoptPolicies enforces the newest policies at each of ticks, without saving them.
func adoptPolicies(ctx context.Context, ticks <-chan time.Time, renewers []*Renewer) {
	for {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		for _, r := range renewers {
			// applyPolicy logs a failure.
			_ = r.Credentials.UpdatePolicy(r.GetPolicy())
		}
	}
}

func (r *Renewer) applyPolicy() {
	if err := r.Credentials.UpdatePolicy(r.GetPolicy()); err != nil {
		slog.Error("the certificate policy is invalid", "error", err)
	}
	version := r.Credentials.Trust().GetPolicy().Version
	// A failure is retried at each check, and logged once.
	saveErr := r.Credentials.SavePolicy()
	if version == r.policyVersion {
		return
	}
	r.policyVersion = version
	r.policyTime = time.Now()
	r.retryTime = time.Time{}
	if saveErr != nil {
		slog.Error("cannot save the certificate policy in the credentials directory", "error", saveErr)
	}
	if err := r.Credentials.CheckValidity(); err != nil {
		slog.Error("peers refuse this process's certificate", "error", err)
	}
}

func (r *Renewer) isRenewalDue(now time.Time) bool {
	var delay time.Duration
	if r.Credentials.Identity().Role == auth.RoleHost {
		window := time.Duration(r.Credentials.Trust().GetPolicy().HostRenewalWindowSeconds) * time.Second
		delay = minHostDelay + time.Duration(r.jitter*float64(window))
	}
	share := earliestRenewalShare + r.jitter*(latestRenewalShare-earliestRenewalShare)
	certificate := r.Credentials.Certificate()
	return now.Before(certificate.NotBefore) || now.After(auth.GetLifetimePoint(certificate, share)) ||
		now.Sub(r.policyTime) >= delay && r.Credentials.IsOutdated() && !r.isRenewalPostponed()
}

func (r *Renewer) isRenewalPostponed() bool {
	return r.MayPeersLackPolicy != nil && r.MayPeersLackPolicy() && r.Credentials.CheckValidity() == nil
}

func (r *Renewer) renewCertificate(ctx context.Context) error {
	renewed, err := r.Renew(ctx, r.Credentials.Certificate())
	if err == nil {
		err = r.Credentials.ReplaceCertificate(renewed)
	}
	logger := slog.With("identity", r.Credentials.Identity().String(), "expire_time",
		r.Credentials.Certificate().NotAfter)
	// A success also counts, because the next renewal is due at once if the signer's clock disagrees with this one.
	r.retryDelay = retryDelays.GetNextDelay(r.retryDelay)
	r.retryTime = time.Now().Add(r.retryDelay)
	if err != nil {
		if validityErr := r.Credentials.CheckValidity(); validityErr != nil {
			logger.Error("peers refuse this process's certificate; see 'fathom certificate --help'", "error",
				validityErr)
		} else {
			logger.Warn("certificate renewal failed and will be retried", "error", err)
		}
		return err
	}
	logger.Info("renewed the certificate")
	if r.Credentials.Identity().Role == auth.RoleHost {
		// A frontend reports the certificate with which a host opened its session.
		r.Credentials.CloseConnections()
	}
	return nil
}
