package audit

// A store from before the coverage does not know its gaps. The only evidence of a loss is that its entries do not
// account for the current state.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// minJumpedVersion is below every epoch, and above every version that writes alone can reach.
const minJumpedVersion = 1 << 48

// SystemChangeKind is a kind of command of the system shard whose effect lasts.
type SystemChangeKind uint8

// The kinds of a SystemChange.
const (
	HostEnrollment SystemChangeKind = iota
	HostFence
	TokenCreation
	TokenRevocation
	KeyStep
)

// SystemChange is a change of the host or token with Name, or the step of a key rotation with Name.
type SystemChange struct {
	Kind SystemChangeKind
	Name string
}

// lacksEntries reports whether the store is known to lack an entry of the shard, whose inherited gap is gap.
func (s *Store) lacksEntries(ctx context.Context, shardIndex int, gap *commandv1.AuditGap) (bool, error) {
	switch {
	case shardIndex == model.SystemShard && s.ListSystemChanges != nil:
		return s.lacksSystemChanges(ctx, gap)
	case shardIndex != model.SystemShard && s.ListTenantVersions != nil:
		return s.lacksVersions(ctx, shardIndex, gap)
	}
	return false, nil
}

func (s *Store) visitEntries(ctx context.Context, shardIndex int, visit func(*commandv1.AuditEntry)) error {
	query := &commandv1.AuditQuery{ShardIndex: new(uint32(shardIndex)), Cursor: coverageKey, Limit: copyPageLimit}
	for len(query.Cursor) > 0 {
		page, err := s.ReadPage(query)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, entry := range page.Entries {
			visit(entry)
		}
		query.Cursor = page.NextCursor
	}
	return nil
}

// requiresDeletion reports whether only a deletion can have removed what entry has created. A restore or recovery
// discards without an entry, and what follows gap may be newer than the state that is compared.
func requiresDeletion(entry *commandv1.AuditEntry, gap *commandv1.AuditGap, epoch uint64) bool {
	return int64(epoch/1000) < entry.UnixMs && entry.UnixMs < getGapEndMs(gap)
}

// tenantEntries summarizes the entries of one tenant, except for the versions after a jump.
type tenantEntries struct {
	count, lastVersion          uint64
	requiresDeletion, isDeleted bool
}

func (s *Store) lacksVersions(ctx context.Context, shardIndex int, gap *commandv1.AuditGap) (bool, error) {
	epoch := findShard(s.GetCoverage(), shardIndex).GetLast().GetEpoch()
	currentVersions := s.ListTenantVersions(shardIndex)
	tenants := map[uint64]tenantEntries{}
	for tenantID, version := range currentVersions {
		if version >= minJumpedVersion {
			version = 1
		}
		tenants[tenantID] = tenantEntries{lastVersion: version}
	}
	err := s.visitEntries(ctx, shardIndex, func(entry *commandv1.AuditEntry) {
		tenant := tenants[entry.TenantId]
		if entry.Version < minJumpedVersion {
			tenant.count++
			tenant.lastVersion = max(tenant.lastVersion, entry.Version)
		}
		if _, exists := currentVersions[entry.TenantId]; !exists {
			tenant.requiresDeletion = tenant.requiresDeletion || requiresDeletion(entry, gap, epoch)
			tenant.isDeleted = tenant.isDeleted || IsTenantDeletion(entry)
		}
		tenants[entry.TenantId] = tenant
	})
	for _, tenant := range tenants {
		if tenant.count < max(1, tenant.lastVersion) || tenant.requiresDeletion && !tenant.isDeleted {
			return true, err
		}
	}
	return false, err
}

// IsTenantDeletion reports whether entry, which belongs to a tenant, deletes that.
func IsTenantDeletion(entry *commandv1.AuditEntry) bool {
	request := &fathomv1.WriteRequest{}
	isDeletion := func(operation *fathomv1.Operation) bool { return operation.GetDeleteTenant() != nil }
	return entry.GetOperationField() == uint32(operationFields.ByName("delete_tenant").Number()) ||
		request.UnmarshalVT(entry.GetContent()) == nil && slices.ContainsFunc(request.Operations, isDeletion)
}

func (s *Store) lacksSystemChanges(ctx context.Context, gap *commandv1.AuditGap) (bool, error) {
	epoch := findShard(s.GetCoverage(), model.SystemShard).GetLast().GetEpoch()
	expected := s.ListSystemChanges()
	counts := map[SystemChange]int{}
	countChange := func(kind SystemChangeKind, name string, count int) SystemChange {
		name, _ = input.NormalizeName("name", name) // The command has succeeded, so its names are valid.
		counts[SystemChange{kind, name}] += count
		return SystemChange{kind, name}
	}
	mustExist := map[SystemChange]bool{}
	err := s.visitEntries(ctx, model.SystemShard, func(entry *commandv1.AuditEntry) {
		command := &commandv1.SystemCommand{}
		_ = command.UnmarshalVT(entry.GetContent()) // An undecodable entry counts as missing.
		switch kind := command.GetKind().(type) {
		case *commandv1.SystemCommand_EnrollHosts:
			for _, host := range kind.EnrollHosts.GetHosts() {
				mustExist[countChange(HostEnrollment, host.GetName(), 1)] = requiresDeletion(entry, gap, epoch)
			}
		case *commandv1.SystemCommand_DeleteHost:
			delete(mustExist, countChange(HostEnrollment, kind.DeleteHost.GetName(), 0))
		case *commandv1.SystemCommand_UpdateHost:
			if kind.UpdateHost.GetFence() {
				countChange(HostFence, kind.UpdateHost.GetName(), 1)
			}
		case *commandv1.SystemCommand_CreateToken:
			countChange(TokenCreation, kind.CreateToken.GetName(), 1)
		case *commandv1.SystemCommand_RevokeTokenName:
			countChange(TokenRevocation, kind.RevokeTokenName, 1)
		case *commandv1.SystemCommand_PacketKeyStep:
			countChange(KeyStep, kind.PacketKeyStep.GetStep(), 1)
		}
	})
	for _, change := range expected {
		delete(mustExist, change)
		if counts[change]--; counts[change] < 0 {
			return true, err
		}
	}
	return slices.Contains(slices.Collect(maps.Values(mustExist)), true), err
}
