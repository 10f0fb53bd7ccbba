package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const maxSummaryLength = 160

var operationFields = (&fathomv1.Operation{}).ProtoReflect().Descriptor().Fields()

// DescribeEntry returns the API's form of entry, without the token's name.
func DescribeEntry(entry *commandv1.AuditEntry) (*fathomv1.AuditRecord, error) {
	record := &fathomv1.AuditRecord{
		TenantId:       entry.GetTenantId(),
		Version:        entry.GetVersion(),
		Time:           time.UnixMilli(entry.GetUnixMs()).UTC().Format(time.RFC3339Nano),
		TokenId:        entry.GetTokenId(),
		CreatedTokenId: entry.GetCreatedTokenId(),
		RequestId:      string(entry.GetRequestId()),
		OperationCount: entry.GetOperationCount(),
		Unconfirmed:    entry.GetIsUnconfirmed(),
		Discarded:      entry.GetIsDiscarded(),
	}
	if change := entry.GetEpochChange(); change != nil {
		return record, addChanges(record, change)
	}
	if field := operationFields.ByNumber(protoreflect.FieldNumber(entry.GetOperationField())); field != nil {
		record.Operation = string(field.Name())
		return record, nil
	}
	if entry.GetTenantId() == 0 {
		command := &commandv1.SystemCommand{}
		if err := command.UnmarshalVT(entry.GetContent()); err != nil {
			return nil, err
		}
		if update := command.GetUpdateHost(); update != nil {
			// A request ID may be invalid UTF-8, which JSON cannot hold.
			record.RequestId = cmp.Or(record.RequestId, update.RequestId)
			update.RequestId = ""
		}
		return record, addChanges(record, command)
	}
	request := &fathomv1.WriteRequest{}
	if err := request.UnmarshalVT(entry.GetContent()); err != nil {
		return nil, err
	}
	record.Tenant = request.GetTenant()
	record.RequestId = request.GetRequestId()
	return record, addChanges(record, request.GetOperations()...)
}

// RemoveHostNames removes the hosts from the operations in entry, which belongs to a tenant.
func RemoveHostNames(entry *commandv1.AuditEntry) (err error) {
	request := &fathomv1.WriteRequest{}
	if err := request.UnmarshalVT(entry.GetContent()); err != nil {
		return err
	}
	for _, operation := range request.GetOperations() {
		switch kind := operation.GetKind().(type) {
		case *fathomv1.Operation_CreatePort:
			kind.CreatePort.Host = ""
		case *fathomv1.Operation_MovePort:
			kind.MovePort.Host = ""
		}
	}
	entry.Content, err = request.MarshalVT()
	return err
}

// addChanges describes at least one message that has exactly one field set, besides expected_id.
func addChanges[M proto.Message](record *fathomv1.AuditRecord, changes ...M) error {
	for _, change := range changes {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(change)
		if err != nil {
			return err
		}
		var compact bytes.Buffer
		if err := json.Compact(&compact, encoded); err != nil {
			return err
		}
		record.Changes = append(record.Changes, compact.String())
	}
	record.RequestId = strings.ToValidUTF8(record.RequestId, "\uFFFD")
	record.OperationCount = uint32(len(changes))
	changes[0].ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		record.Operation = string(field.Name())
		return field.Name() == "expected_id"
	})
	record.Summary = fmt.Sprintf("%.*s", maxSummaryLength, record.Changes[0])
	if len(changes) > 1 || record.Summary != record.Changes[0] {
		record.Summary += "..."
	}
	return nil
}
