package pki

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestPolicyMergeIsRepeatedAfterAConcurrentChange(t *testing.T) {
	issuer := &Issuer{Shards: apitest.StartControllerAtVersion(t, feature.Latest), Authority: authtest.NewAuthority(t)}
	for round := range 10 {
		var merges sync.WaitGroup
		for index := range maxPolicyMergeAttempts - 1 {
			revocation := &certificatev1.Revocation{Identity: fmt.Sprintf("gateway/%d-%d", round, index), Version: 1, Time: time.Now().Unix()}
			policies := []*certificatev1.Policy{{Revocations: []*certificatev1.Revocation{revocation}}}
			merges.Go(func() {
				isSaved := func() bool { return issuer.saveMergedPolicy(t.Context(), policies) == nil }
				assert.Eventually(t, isSaved, apitest.Timeout, time.Millisecond)
				revocations := issuer.Shards.System.GetCertificatePolicy().GetRevocations()
				assert.True(t, slices.ContainsFunc(revocations, revocation.EqualVT), "the policy lacks %s", revocation.Identity)
			})
		}
		merges.Wait()
	}
}
