package server

import (
	"context"
	"io"
	"time"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/network/apicodec"
)

const (
	// maxMessageCharge is the most bytes that one message counts for: a longer one has the same limit when decoded.
	maxMessageCharge = apicodec.MaxUncheckedSize
	// maxTenantCharge bounds the encoded bytes of one tenant's requests, and so their decoded size to 256 MiB.
	maxTenantCharge = 16 * maxMessageCharge
)

var errRequestBudget = apierror.New(
	connect.CodeResourceExhausted, "the limit of %d bytes of requests in progress is reached; retry later",
	maxTenantCharge,
)

// chargedBody charges a request body to an account as it is read, before it is decoded. Beyond the limit it fails
// instead of waiting, because waiting calls would fill the HTTP/2 connection window that the charged calls need.
type chargedBody struct {
	io.ReadCloser
	limiter *callLimiter
	caller  access.Caller
	// isStream is true if earlier messages of the call may have been saved.
	isStream bool
	// ticket and byteCount belong to the current message.
	ticket    *admission.Ticket
	byteCount int
}

type chargedBodyKey struct{}

func getChargedBody(ctx context.Context) *chargedBody {
	return ctx.Value(chargedBodyKey{}).(*chargedBody)
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if byteCount == 0 || b.caller.GetAccountID() == 0 {
		return byteCount, err
	}
	switch refusal := b.chargeBytes(byteCount); {
	case refusal == nil:
		return byteCount, err
	case b.isStream:
		return 0, refusal
	default:
		return 0, apierror.ConvertWriteError(apierror.NewNotSaved(refusal))
	}
}

func (b *chargedBody) chargeBytes(byteCount int) error {
	if b.ticket == nil {
		request := admission.Request{Tenant: apicall.FormatName("", b.caller.GetAccountID()), Class: admission.Decoding}
		ticket, err := b.limiter.admission.Admit(request, time.Now())
		if err != nil {
			return connect.NewError(connect.CodeResourceExhausted, err)
		}
		b.ticket = &ticket
	}
	added := min(b.byteCount+byteCount, maxMessageCharge) - min(b.byteCount, maxMessageCharge)
	if !b.limiter.requestBytes.Acquire(b.caller.GetAccountID(), added, maxTenantCharge) {
		return errRequestBudget
	}
	b.byteCount += byteCount
	return nil
}

// finishMessage is called when the message that was read is no longer in use.
func (b *chargedBody) finishMessage() {
	if b.ticket != nil {
		b.ticket.Finish(admission.ComputeMessageCost(b.byteCount), time.Now())
		b.limiter.requestBytes.Release(b.caller.GetAccountID(), min(b.byteCount, maxMessageCharge))
		b.ticket = nil
		b.byteCount = 0
	}
}
