package server

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/token"
)

func TestRequestsOfOneAccountAreNotChargedToAnother(t *testing.T) {
	for name, tokens := range map[string][2]*fathomv1.Token{
		"hosts":             {{HostId: 256, Access: token.AccessHost}, {HostId: 512, Access: token.AccessHost}},
		"tenants of a name": {{Tenant: "acme", TenantId: 257}, {Tenant: "acme", TenantId: 513}},
		"limited operators": {{Id: 2, Access: token.AccessReadOnly}, {Id: 3, Access: token.AccessScheduler}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter := &callLimiter{admission: new(admission.Controller)}
				content := strings.Repeat(" ", 1<<20)
				readRequest := func(token *fathomv1.Token) error {
					reader := io.NopCloser(strings.NewReader(content))
					body := &chargedBody{ReadCloser: reader, limiter: limiter, caller: access.Caller{Token: token}}
					defer body.finishMessage()
					_, err := io.Copy(io.Discard, body)
					return err
				}
				for range 50 {
					_ = readRequest(tokens[0])
				}
				require.ErrorContains(t, readRequest(tokens[0]), "used its share")
				require.NoError(t, readRequest(tokens[1]))
			})
		})
	}
}
