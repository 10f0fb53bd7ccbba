package server

import (
	"context"
	"io"
	"sync"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/network/apicodec"
)

const (
	// maxMessageCharge is the most bytes that one message counts for: a longer one has the same limit when decoded.
	maxMessageCharge = apicodec.MaxUncheckedSize
	// maxTenantCharge bounds the encoded bytes of one tenant's requests, and so their decoded size to 256 MiB.
	maxTenantCharge = 16 * maxMessageCharge
)

var errRequestBudget = newError(connect.CodeResourceExhausted, "the tenant's limit of %d bytes of requests in progress is reached; retry later", maxTenantCharge)

// requestBudget counts the bytes of each tenant's requests in progress. The zero value is ready for concurrent use.
type requestBudget struct {
	mutex   sync.Mutex
	charges map[uint64]int
}

// addCharge returns false if byteCount would exceed the tenant's limit. A negative byteCount always succeeds.
func (b *requestBudget) addCharge(tenantID uint64, byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch total := b.charges[tenantID] + byteCount; {
	case total > maxTenantCharge:
		return false
	case total == 0:
		delete(b.charges, tenantID)
	case b.charges == nil:
		b.charges = map[uint64]int{tenantID: total}
	default:
		b.charges[tenantID] = total
	}
	return true
}

// chargedBody charges a request body to a tenant as it is read, before it is decoded. Beyond the limit it fails
// instead of waiting, because waiting calls would fill the HTTP/2 connection window that the charged calls need.
type chargedBody struct {
	io.ReadCloser
	budget *requestBudget
	caller caller
	// isStream is true if earlier messages of the call may have been saved.
	isStream bool
	charge   int
}

type chargedBodyKey struct{}

func getChargedBody(ctx context.Context) *chargedBody {
	return ctx.Value(chargedBodyKey{}).(*chargedBody)
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	added := min(byteCount, maxMessageCharge-b.charge)
	switch {
	case added == 0 || b.caller.isOperator():
	case b.budget.addCharge(b.caller.GetTenantId(), added):
		b.charge += added
	case b.isStream:
		return 0, errRequestBudget
	default:
		return 0, convertWriteError(newNotSavedError(errRequestBudget))
	}
	return byteCount, err
}

// finishMessage starts the next message's charge. The caller must call release once the message is no longer in use.
func (b *chargedBody) finishMessage() (release func()) {
	charge := b.charge
	b.charge = 0
	return func() { b.budget.addCharge(b.caller.GetTenantId(), -charge) }
}
