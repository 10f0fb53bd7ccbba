// Package audit records who made the latest versions of each tenant.
package audit

import (
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// MinRecordCount is the number of latest records that a tenant keeps. It keeps at most twice as many.
const MinRecordCount = 1000

// Record describes one write.
type Record struct {
	Version        uint64
	Time           time.Time
	TokenID        uint64
	OperationCount int
	// operationField is the number of the first operation's field in fathom.v1.Operation.
	operationField protoreflect.FieldNumber
}

var operationKinds = (&fathomv1.Operation{}).ProtoReflect().Descriptor().Oneofs().ByName("kind")

// NewRecord describes a saved write.
func NewRecord(version uint64, saveTime time.Time, tokenID uint64, operations []*fathomv1.Operation) Record {
	return Record{version, saveTime, tokenID, len(operations), operations[0].ProtoReflect().WhichOneof(operationKinds).Number()}
}

// FirstOperation returns the kind of the write's first operation, such as "create_port".
func (r Record) FirstOperation() string {
	return string(operationKinds.Fields().ByNumber(r.operationField).Name())
}

// tenantLog has two append-only buffers, so a capture shares them without a copy.
type tenantLog struct {
	older, newer []byte
	newerCount   uint32
}

// Log holds the records of one shard. It is not safe for concurrent use.
type Log struct{ tenants map[uint64]*tenantLog }

// New returns an empty log.
func New() *Log { return &Log{tenants: map[uint64]*tenantLog{}} }

// Append adds the record of a tenant's next version.
func (l *Log) Append(tenantID uint64, record Record) {
	log := l.tenants[tenantID]
	if log == nil {
		log = &tenantLog{}
		l.tenants[tenantID] = log
	}
	if log.newerCount == MinRecordCount {
		*log = tenantLog{older: log.newer}
	}
	for _, value := range [...]uint64{record.Version, uint64(record.Time.UnixMilli()), record.TokenID, uint64(record.operationField), uint64(record.OperationCount)} {
		log.newer = binary.AppendUvarint(log.newer, value)
	}
	log.newerCount++
}

// DeleteTenant discards the records of a tenant.
func (l *Log) DeleteTenant(tenantID uint64) { delete(l.tenants, tenantID) }

// ListRecords returns the records of a tenant, newest first.
func (l *Log) ListRecords(tenantID uint64) []Record {
	log := l.tenants[tenantID]
	if log == nil {
		return nil
	}
	var records []Record
	for data := slices.Concat(log.older, log.newer); len(data) > 0; {
		var values [5]uint64
		for index := range values {
			value, width := binary.Uvarint(data)
			values[index], data = value, data[width:]
		}
		records = append(records, Record{values[0], time.UnixMilli(int64(values[1])), values[2], int(values[4]), protoreflect.FieldNumber(values[3])})
	}
	slices.Reverse(records)
	return records
}

// Capture returns the state for Load. It stays valid while the log changes.
func (l *Log) Capture() []*commandv1.AuditLog {
	logs := make([]*commandv1.AuditLog, 0, len(l.tenants))
	for tenantID, log := range l.tenants {
		logs = append(logs, &commandv1.AuditLog{TenantId: tenantID, Older: log.older, Newer: slices.Clip(log.newer), NewerCount: log.newerCount})
	}
	return logs
}

// Load adds captured tenants.
func (l *Log) Load(logs []*commandv1.AuditLog) {
	for _, log := range logs {
		l.tenants[log.GetTenantId()] = &tenantLog{older: log.GetOlder(), newer: log.GetNewer(), newerCount: log.GetNewerCount()}
	}
}
