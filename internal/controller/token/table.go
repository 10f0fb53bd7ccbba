package token

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const (
	// InitialName is the name of the token with InitialID.
	InitialName = "operator"
	// MaxCount bounds the table. Invalid tokens stay until it is full, because audit records name them.
	MaxCount = 1_000_000
	// evictionCount spreads the cost of a pass over the table across many creations.
	evictionCount = MaxCount / 100
)

// Table is the replicated list of tokens. The tokens that it returns are immutable.
// It is not safe for concurrent use.
type Table struct {
	// tokens is sorted by ID.
	tokens    []*fathomv1.Token
	activeIDs map[string]uint64
	// operatorIDs holds the permanent operator tokens that are not revoked, in ascending order.
	operatorIDs []uint64
	// version increases with each change, and is the ID of the token that a change creates.
	version uint64
}

// NewTable returns the table of a new cluster.
func NewTable() *Table {
	return LoadTable(InitialID, []*fathomv1.Token{{Id: InitialID, Name: InitialName}})
}

// LoadTable is the inverse of Capture.
func LoadTable(version uint64, tokens []*fathomv1.Token) *Table {
	table := &Table{activeIDs: map[string]uint64{}, version: version}
	for _, token := range tokens {
		table.appendToken(token)
	}
	return table
}

// Capture returns the table's version and tokens.
func (t *Table) Capture() (uint64, []*fathomv1.Token) { return t.version, slices.Clone(t.tokens) }

// JumpEpoch makes later IDs higher than epoch, so that a token lost in a restore never becomes valid again.
func (t *Table) JumpEpoch(epoch uint64) { t.version = max(t.version, epoch) }

// AdvanceCounter replaces the ID counter with the result of advance, which must not be lower.
func (t *Table) AdvanceCounter(advance func(uint64) uint64) { t.version = advance(t.version) }

// Find returns the token with id, or nil.
func (t *Table) Find(id uint64) *fathomv1.Token {
	if index, ok := t.findIndex(id); ok {
		return t.tokens[index]
	}
	return nil
}

// GetOldestPermanentOperator returns the first token that is not revoked and satisfies IsPermanentOperator, or nil.
func (t *Table) GetOldestPermanentOperator() *fathomv1.Token {
	if len(t.operatorIDs) == 0 {
		return nil
	}
	return t.Find(t.operatorIDs[0])
}

// List returns up to limit tokens with an ID above afterID.
func (t *Table) List(afterID uint64, limit int) []*fathomv1.Token {
	first, ok := t.findIndex(afterID)
	if ok {
		first++
	}
	return slices.Clone(t.tokens[first:min(first+limit, len(t.tokens))])
}

// Create adds a token of a tenant, or an operator token if the command names none.
func (t *Table) Create(command *commandv1.CreateToken, now time.Time) (*fathomv1.TokenWriteResponse, error) {
	name := command.GetName()
	if _, exists := t.activeIDs[name]; exists {
		return nil, connect.NewError(connect.CodeAlreadyExists,
			fmt.Errorf("name %q: a token with this name exists", name))
	}
	if len(t.tokens) >= MaxCount {
		return nil, connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("name %q: the cluster has the maximum of %d tokens", name, MaxCount))
	}
	t.version++
	token := &fathomv1.Token{
		Id:         t.version,
		Name:       name,
		Tenant:     command.GetTenant(),
		TenantId:   command.GetTenantId(),
		Access:     command.GetAccess(),
		Host:       command.GetHost(),
		HostId:     command.GetHostId(),
		Tenants:    command.GetTenants(),
		CreateTime: now.UTC().Format(time.RFC3339),
	}
	if lifetime := time.Duration(command.GetLifetimeSeconds()) * time.Second; lifetime > 0 {
		token.ExpireTime = now.Add(lifetime).UTC().Format(time.RFC3339)
	}
	t.appendToken(token)
	return &fathomv1.TokenWriteResponse{Version: t.version, Token: token}, nil
}

// EvictInvalid removes the oldest tokens that are revoked or have expired at now, if the table is full.
// It returns the IDs of the revoked ones.
func (t *Table) EvictInvalid(now time.Time) (revokedIDs []uint64) {
	if len(t.tokens) < MaxCount {
		return nil
	}
	evictedCount := 0
	t.tokens = slices.DeleteFunc(t.tokens, func(token *fathomv1.Token) bool {
		if evictedCount == evictionCount || IsValid(token, now) {
			return false
		}
		if token.GetRevoked() {
			revokedIDs = append(revokedIDs, token.GetId())
		} else {
			delete(t.activeIDs, token.GetName())
		}
		evictedCount++
		return true
	})
	return revokedIDs
}

// Revoke revokes the token with name.
func (t *Table) Revoke(name string) (*fathomv1.TokenWriteResponse, error) {
	id, exists := t.activeIDs[name]
	if !exists {
		return nil, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("name %q: no such token", name))
	}
	index, _ := t.findIndex(id)
	token := t.tokens[index].CloneVT()
	if IsPermanentOperator(token) {
		if len(t.operatorIDs) == 1 {
			return nil, connect.NewError(connect.CodeFailedPrecondition,
				fmt.Errorf("name %q: the last operator token with full access and no expiry cannot be revoked", name))
		}
		t.operatorIDs = slices.DeleteFunc(t.operatorIDs, func(other uint64) bool { return other == id })
	}
	token.Revoked = true
	t.tokens[index] = token
	delete(t.activeIDs, name)
	t.version++
	return &fathomv1.TokenWriteResponse{Version: t.version, Token: token}, nil
}

func (t *Table) appendToken(token *fathomv1.Token) {
	t.tokens = append(t.tokens, token)
	if token.GetRevoked() {
		return
	}
	t.activeIDs[token.GetName()] = token.GetId()
	if IsPermanentOperator(token) {
		t.operatorIDs = append(t.operatorIDs, token.GetId())
	}
}

func (t *Table) findIndex(id uint64) (int, bool) {
	return slices.BinarySearchFunc(
		t.tokens, id, func(token *fathomv1.Token, id uint64) int { return cmp.Compare(token.GetId(), id) },
	)
}
