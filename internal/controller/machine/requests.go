package machine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

var (
	// errAttemptExpired has a code that clients do not retry by themselves, because the retry window may be over.
	errAttemptExpired = connect.NewError(connect.CodeAborted, fmt.Errorf(
		"request_id: the connection is over %s old, so this may be a delayed copy of a request whose record has expired",
		requestlog.MaxAttemptDelay))
	errRequestIDReused  = connect.NewError(connect.CodeInvalidArgument, requestlog.ErrKeyReused)
	errForeignRequestID = connect.NewError(
		connect.CodeInvalidArgument, errors.New("request_id: already used by a deleted tenant of the same name"),
	)
	errForeignHostResult = connect.NewError(
		connect.CodePermissionDenied, errors.New("request_id: already used by another token for a port of another host"),
	)
)

// NewHeader returns the header of a request whose ID is unique within scope, and whose encoding is content.
func NewHeader(scope, requestID string, content []byte, tokenID uint64) *commandv1.Header {
	const usualInputSize = 128
	key := sha256.Sum256(append(append(append(make([]byte, 0, usualInputSize), scope...), 0), requestID...))
	contentHash := sha256.Sum256(content)
	return &commandv1.Header{
		Key:         slices.Clone(key[:requestlog.KeySize]),
		ContentHash: binary.LittleEndian.Uint64(contentHash[:]),
		TokenId:     tokenID,
	}
}

// attempt is one copy of a request in the log. A command of the system shard has only a header.
type attempt struct {
	header *commandv1.Header
	// tenantID is 0 if no tenant has the name in the request.
	tenantID uint64
	// tokenTenantID and tokenHostID are those of commandv1.Write.
	tokenTenantID, tokenHostID uint64
}

// listKeys returns the keys that may hold the request's result. It is stored under the first free one, so a request
// whose ID is taken has a record that outlasts the other's.
func (a attempt) listKeys() [3]requestlog.Key {
	key := requestlog.Key(a.header.GetKey())
	return [...]requestlog.Key{key, key.Derive(a.header.GetContentHash(), 0), key.Derive(a.header.GetContentHash(), a.tenantID)}
}

// getTenantKey returns the key whose record says that the tenant has used a request ID of its deleted namesake.
func (a attempt) getTenantKey() requestlog.Key {
	return requestlog.Key(a.header.GetKey()).Derive(0, a.tenantID)
}

func getTenantID(result *commandv1.Result) uint64 {
	return cmp.Or(result.GetWrite().GetTenantId(), result.GetRefusedTenantId())
}

// isForeign reports whether retained is from before the tenant of the attempt's token existed.
func (a attempt) isForeign(retained *commandv1.Result) bool {
	return a.tokenTenantID != 0 && a.tokenTenantID != getTenantID(retained)
}

func newNotSavedResult(err error) *commandv1.Result {
	return &commandv1.Result{Error: NewWriteError(fathomv1.Outcome_OUTCOME_NOT_SAVED, err)}
}

// executeOnce returns the retained result of the request, or else calls execute and retains its result.
// It returns no refusal that it does not retain: a retry must not take effect when the state has changed.
func (b *base) executeOnce(a attempt, execute func() (*commandv1.Result, error)) *commandv1.Result {
	if b.GetFeatureVersion() < feature.Version4 {
		return b.executeWithOneKey(a, execute)
	}
	if key, hash := a.header.GetFormerKey(), a.header.GetFormerContentHash(); len(key) > 0 {
		if retained, _ := b.requests.Find(requestlog.Key(key), hash); retained != nil && !a.isForeign(retained) {
			a.header = &commandv1.Header{Key: key, ContentHash: hash}
		}
	}
	keys := a.listKeys()
	freeIndex := -1
	for index, key := range keys {
		retained, err := b.requests.Find(key, a.header.GetContentHash())
		if retained != nil && !a.isForeign(retained) {
			if retained.GetError() != nil {
				b.requests.Renew(key)
			}
			return a.convertRetainedResult(retained)
		}
		if retained == nil && err == nil && freeIndex < 0 {
			freeIndex = index
		}
	}
	switch {
	case b.isExpired(a):
		return newNotSavedResult(errAttemptExpired)
	case freeIndex < 0:
		return newNotSavedResult(errRequestIDReused)
	case b.isRequestIDUsed(a):
		return b.retainRefusal(a, keys[freeIndex], NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, errRequestIDReused))
	case freeIndex > 0:
		b.requests.Add(a.getTenantKey(), 0, &commandv1.Result{RefusedTenantId: a.tenantID})
	}
	return b.executeAndRetain(a, keys[freeIndex], execute)
}

// executeWithOneKey is executeOnce before feature.Version4, which has no record for a request whose ID is taken.
func (b *base) executeWithOneKey(a attempt, execute func() (*commandv1.Result, error)) *commandv1.Result {
	key := requestlog.Key(a.header.GetKey())
	retained, err := b.requests.Find(key, a.header.GetContentHash())
	switch {
	case err != nil:
		return newNotSavedResult(errRequestIDReused)
	case retained != nil && a.isForeign(retained):
		return newNotSavedResult(errForeignRequestID)
	case retained != nil:
		return a.convertRetainedResult(retained)
	case b.isExpired(a):
		return newNotSavedResult(errAttemptExpired)
	}
	return b.executeAndRetain(a, key, execute)
}

func (b *base) isExpired(a attempt) bool {
	return a.header.EarliestSendClockMs != nil && b.requests.IsAttemptExpired(a.header.GetEarliestSendClockMs())
}

// isRequestIDUsed reports whether another request has the attempt's ID, unless that is older than its token's tenant.
func (b *base) isRequestIDUsed(a attempt) bool {
	if b.requests.FindAny(a.getTenantKey()) != nil {
		return true
	}
	other := b.requests.FindAny(requestlog.Key(a.header.GetKey()))
	return other != nil && !a.isForeign(other)
}

func (b *base) executeAndRetain(
	a attempt, key requestlog.Key, execute func() (*commandv1.Result, error),
) *commandv1.Result {
	if refusal := a.header.GetRefusal(); refusal != nil {
		return b.retainRefusal(a, key, refusal)
	}
	result, err := execute()
	if err != nil {
		err = input.SelectReason(err, b.GetFeatureVersion())
		return b.retainRefusal(a, key, NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, err))
	}
	b.retainResult(a, key, result)
	return result
}

func (b *base) retainRefusal(a attempt, key requestlog.Key, refusal *fathomv1.WriteError) *commandv1.Result {
	retained := &commandv1.Result{Error: refusal, RefusedTenantId: a.tenantID}
	if b.GetFeatureVersion() >= feature.Version4 {
		retained.RefusedHostId = a.tokenHostID
	}
	b.retainResult(a, key, retained)
	return &commandv1.Result{Error: refusal}
}

func (b *base) retainResult(a attempt, key requestlog.Key, result *commandv1.Result) {
	if b.shardIndex != model.SystemShard && b.GetFeatureVersion() >= feature.Version2 {
		b.requests.AddWithinBudget(key, a.header.GetContentHash(), result)
	} else {
		b.requests.Add(key, a.header.GetContentHash(), result)
	}
}

// convertRetainedResult returns what the attempt's token may see of retained, which it may modify. Another token may
// have made the first attempt, and a host token must learn nothing about the ports of other hosts.
func (a attempt) convertRetainedResult(retained *commandv1.Result) *commandv1.Result {
	isOnOtherHost := func(result *fathomv1.OperationResult) bool {
		return result.GetPort() != nil && result.GetPort().GetHostId() != a.tokenHostID
	}
	if a.tokenHostID != 0 {
		if slices.ContainsFunc(retained.GetWrite().GetResults(), isOnOtherHost) {
			return newNotSavedResult(errForeignHostResult)
		}
		// A failure with an unknown outcome only names another spelling of the request ID.
		isRefusal := retained.GetError() != nil && retained.Error.Outcome != fathomv1.Outcome_OUTCOME_UNKNOWN
		if isRefusal && retained.GetRefusedHostId() != a.tokenHostID {
			retained.Error.Message = requestlog.SummarizedRefusal
		}
	}
	// Only the request log keeps these.
	retained.RefusedTenantId = 0
	retained.RefusedHostId = 0
	return retained
}
