package server

import (
	"math"
	"net/http"
	"path"
	"strings"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/apierror"
)

// maxUnsentResponseBytes bounds the memory that the slow readers of one account hold.
const maxUnsentResponseBytes = 64 << 20

var errResponseBudget = apierror.New(
	connect.CodeResourceExhausted, "over %d bytes of earlier responses have not been read; retry later",
	maxUnsentResponseBytes,
)

// chargedWriter charges a large response to an account while it is being sent.
type chargedWriter struct {
	http.ResponseWriter
	http.Flusher
	responseBytes *admission.Counter
	accountID     uint64
}

func (w chargedWriter) Write(data []byte) (int, error) {
	if len(data) > responsePartSize && w.responseBytes.Acquire(w.accountID, len(data), math.MaxInt) {
		defer w.responseBytes.Release(w.accountID, len(data))
	}
	return w.ResponseWriter.Write(data)
}

// checkResponseBudget refuses the calls whose responses can be large while the caller's account exceeds its limit.
func (l *callLimiter) checkResponseBudget(caller access.Caller, procedure string) error {
	accountID := caller.GetAccountID()
	method := path.Base(procedure)
	mayBeLarge := strings.HasPrefix(method, "List") || strings.Contains(method, "Write")
	if accountID != 0 && mayBeLarge && l.responseBytes.GetCount(accountID) > maxUnsentResponseBytes {
		return errResponseBudget
	}
	return nil
}
