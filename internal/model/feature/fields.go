package feature

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// releasedFieldCounts has the highest field number that each message of a log entry had in Version1 and in
// Version2. A field that this file does not list needs Version4, so a new field is gated without an entry here.
var releasedFieldCounts = map[protoreflect.FullName]struct{ version1, version2 protowire.Number }{
	"fathom.certificate.v1.Policy":           {0, 7},
	"fathom.certificate.v1.Revocation":       {0, 3},
	"fathom.command.v1.CreateToken":          {3, 5},
	"fathom.command.v1.DeleteHost":           {3, 3},
	"fathom.command.v1.EpochHosts":           {0, 2},
	"fathom.command.v1.Header":               {4, 5},
	"fathom.command.v1.HostBarrier":          {2, 2},
	"fathom.command.v1.PacketKeyStep":        {3, 3},
	"fathom.command.v1.SetCertificatePolicy": {0, 3},
	"fathom.command.v1.StateReport":          {0, 3},
	"fathom.command.v1.SystemCommand":        {9, 9},
	"fathom.command.v1.TenantCommand":        {3, 4},
	"fathom.command.v1.Write":                {5, 5},
	"fathom.command.v1.Write.HostIdsEntry":   {2, 2},
	"fathom.v1.CreatePort":                   {7, 9},
	"fathom.v1.CreateTenant":                 {2, 2},
	"fathom.v1.DeletePort":                   {2, 2},
	"fathom.v1.DeleteResource":               {1, 1},
	"fathom.v1.DeleteTenant":                 {0, 1},
	"fathom.v1.EnrollHostsRequest":           {2, 2},
	"fathom.v1.FirewallRule":                 {10, 10},
	"fathom.v1.HostEnrollment":               {3, 3},
	"fathom.v1.MovePort":                     {4, 4},
	"fathom.v1.Operation":                    {16, 16},
	"fathom.v1.Quota":                        {5, 5},
	"fathom.v1.Route":                        {5, 5},
	"fathom.v1.Subnet":                       {5, 7},
	"fathom.v1.UpdateHostRequest":            {5, 5},
	"fathom.v1.UpdatePort":                   {6, 8},
	"fathom.v1.UpdateRoute":                  {3, 3},
	"fathom.v1.UpdateRule":                   {2, 3},
	"fathom.v1.UpdateSubnet":                 {3, 6},
	"fathom.v1.UpdateTenant":                 {1, 1},
	"fathom.v1.WriteError":                   {3, 3},
	"fathom.v1.WriteRequest":                 {5, 5},
}

// sparseVersion2Fields has the fields of Version2 whose numbers are not consecutive.
var sparseVersion2Fields = map[protoreflect.FullName][]protowire.Number{
	"fathom.command.v1.SystemCommand": {31, 40, 45, 50},
}

// version3Fields has the fields that Version3 added.
var version3Fields = map[protoreflect.FullName][]protowire.Number{
	"fathom.command.v1.CreateToken":   {6, 7, 8},
	"fathom.command.v1.SystemCommand": {70},
	"fathom.command.v1.Write":         {6},
	"fathom.v1.Operation":             {17},
	"fathom.v1.TokenTenant":           {1, 2},
	"fathom.v1.WriteRequest":          {6},
}

// getFieldVersion returns the first version in which a log entry may have the field number of message.
func getFieldVersion(message protoreflect.FullName, number protowire.Number) Version {
	switch counts := releasedFieldCounts[message]; {
	case number <= counts.version1:
		return Version1
	case number <= counts.version2 || slices.Contains(sparseVersion2Fields[message], number):
		return Version2
	case slices.Contains(version3Fields[message], number):
		return Version3
	default:
		return Version4
	}
}
