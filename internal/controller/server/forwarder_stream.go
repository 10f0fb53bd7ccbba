package server

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/writes"
)

// streamedWriteHeader marks a forwarded call as one write of a stream. The stream is a call at the forwarder, so the
// replica does not count the write as another.
const streamedWriteHeader = "Fathom-Streamed-Write"

// Limits on the streamed writes that a controller forwards for one account.
const (
	// maxForwardingBytes bounds those in progress. Each counts for at least minForwardingBytes.
	maxForwardingBytes = 256 << 20
	minForwardingBytes = maxForwardingBytes / maxOperatorCalls
	// maxTenantForwardingCalls leaves most HTTP/2 streams to a replica for other tenants. Further writes wait for up to
	// maxForwardingDelay.
	maxTenantForwardingCalls = 1024
	maxForwardingDelay       = 3 * writes.MaxQueueDelay
)

type streamedWriteKey struct{}

// isForwardedStreamedWrite trusts the header only on a connection from another controller.
func isForwardedStreamedWrite(request *http.Request) bool {
	if request.Header.Get(streamedWriteHeader) == "" {
		return false
	}
	_, isFromController := apicall.GetConnection(request.Context()).Socket.(*forwardingSocket)
	return isFromController
}

// forwardingQueue holds the streamed writes that are being forwarded. The zero value is ready for concurrent use.
type forwardingQueue struct {
	mutex    sync.Mutex
	accounts map[uint64]*forwardingAccount
}

type forwardingAccount struct {
	byteCount int
	// calls has an element for each write that has been sent.
	calls chan struct{}
}

// addWrite returns nil beyond maxForwardingBytes. Otherwise removeWrite must follow.
func (q *forwardingQueue) addWrite(caller access.Caller, byteCount int) *forwardingAccount {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.accounts == nil {
		q.accounts = map[uint64]*forwardingAccount{}
	}
	account := q.accounts[caller.GetAccountID()]
	if account == nil {
		account = &forwardingAccount{calls: make(chan struct{}, max(getCallLimit(caller), maxTenantForwardingCalls))}
		q.accounts[caller.GetAccountID()] = account
	} else if account.byteCount+byteCount > maxForwardingBytes {
		return nil
	}
	account.byteCount += byteCount
	return account
}

func (q *forwardingQueue) removeWrite(caller access.Caller, byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	account := q.accounts[caller.GetAccountID()]
	if account.byteCount -= byteCount; account.byteCount == 0 {
		delete(q.accounts, caller.GetAccountID())
	}
}

// startWrite forwards a streamed write without blocking. The replica admits it, and charges it to the tenant.
func (f *callForwarder) startWrite(
	ctx context.Context, shardIndex int, request *fathomv1.WriteRequest, done func(*commandv1.Result),
) {
	encoded := apicall.MustMarshal(request)
	byteCount := max(len(encoded), minForwardingBytes)
	account := f.streamedWrites.addWrite(access.GetCaller(ctx), byteCount)
	if account == nil {
		done(&commandv1.Result{Error: apierror.NewNotSaved(writes.ErrQueueFull)})
		return
	}
	go func() {
		var result *commandv1.Result
		select {
		case account.calls <- struct{}{}:
			result = f.forwardStreamedWrite(ctx, shardIndex, encoded)
			<-account.calls
		case <-time.After(maxForwardingDelay):
			result = &commandv1.Result{Error: apierror.NewNotSaved(writes.ErrQueueFull)}
		}
		f.streamedWrites.removeWrite(access.GetCaller(ctx), byteCount)
		done(result)
	}()
}

func (f *callForwarder) forwardStreamedWrite(ctx context.Context, shardIndex int, encodedRequest []byte) *commandv1.Result {
	ctx = context.WithValue(ctx, streamedWriteKey{}, true)
	spec := connect.Spec{Procedure: fathomv1connect.NetworkServiceWriteProcedure}
	encoded, failure := f.forwardToReplicas(ctx, shardIndex, spec, func() []byte { return encodedRequest })
	if failure != nil {
		return &commandv1.Result{Error: failure}
	}
	response := new(fathomv1.WriteResponse)
	if err := response.UnmarshalVT(encoded); err != nil {
		return &commandv1.Result{Error: extractWriteError(err)}
	}
	return &commandv1.Result{Write: response}
}
