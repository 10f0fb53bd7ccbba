// Package kindstest has a sample of every operation of the API. The table tests of the catalog, the controller and the CLI
// run each of them, and fail if an operation has none.
package kindstest

import (
	"strings"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protoreflect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// Sample is an operation that succeeds on a tenant that ListSetupOperations has created, and that changes it.
type Sample struct {
	Operation *fathomv1.Operation
	// Name is that of the operation's case, such as "create_port".
	Name string
	Admission
}

// Admission states what a controller is expected to admit, independently of the kind's own policy.
type Admission struct{ AllowsTenantToken, EnlargesReplica bool }

// The usual values of Admission.
var (
	TenantGrowth     = Admission{AllowsTenantToken: true, EnlargesReplica: true}
	TenantNoGrowth   = Admission{AllowsTenantToken: true}
	OperatorGrowth   = Admission{EnlargesReplica: true}
	OperatorNoGrowth = Admission{}
)

// ListSetupOperations returns the creation of a tenant that has a resource named "old" of each kind. Nothing refers to
// those, so that they can be deleted.
func ListSetupOperations() []*fathomv1.Operation {
	return []*fathomv1.Operation{
		parseOperation(`create_tenant {subnets: "10.0.0.0/24"}`),
		parseOperation(`create_port {name: "target" addresses: "10.0.0.5"}`),
		parseOperation(`create_subnet {name: "old" prefix: "10.1.0.0/24"}`),
		parseOperation(`create_port {name: "old" host: "host-1" addresses: "10.0.0.6" tags: "web"}`),
		parseOperation(`create_rule {name: "old" direction: "ingress" action: "deny" target_tags: "web"}`),
		parseOperation(`create_route {name: "old" prefix: "192.168.0.0/16" next_hop: "target"}`),
		parseOperation(`create_public_address {name: "old"}`),
		parseOperation(`create_public_address {name: "spare"}`),
		parseOperation(`create_public_address {name: "shared"}`),
		parseOperation(`create_nat {name: "old" public_addresses: "shared"}`),
		parseOperation(`create_load_balancer {name: "old" address: "10.0.0.100" ports: "80" backend_tag: "web"}`),
		parseOperation(`create_load_balancer {name: "hop" address: "10.0.0.101" backend_tag: "routers" passthrough: true}`),
	}
}

// ListReservedAddresses returns what the pool "public" reserves for operations, from the address firstOctet on.
func ListReservedAddresses(operations []*fathomv1.Operation, firstOctet byte) (addresses []*commandv1.ReservedAddress) {
	for _, operation := range operations {
		if octet := firstOctet + byte(len(addresses)); operation.GetCreatePublicAddress() != nil {
			addresses = append(addresses, &commandv1.ReservedAddress{
				ReservationId: uint64(octet) << 8, Prefix: []byte{203, 0, 113, octet, 32}, Pool: "public",
			})
		}
	}
	return addresses
}

// ListSamples returns at least one sample of each operation. A creation uses the name "new". The samples of a kind
// together set each field of its creation and of its update.
func ListSamples() []Sample {
	return []Sample{
		newSample(OperatorGrowth, `create_tenant {subnets: "10.0.0.0/24" quota {max_ports: 9}}`),
		newSample(OperatorNoGrowth, `update_tenant {quota {max_ports: 9}}`),
		newSample(OperatorNoGrowth, `delete_tenant {force: true}`),

		newSample(TenantGrowth, `create_subnet {name: "new" prefix: "fd00::/64" dns_servers: "fd00::53" search_domain: "a.example"}`),
		newSample(TenantNoGrowth, `update_subnet {name: "old" prefix: "10.2.0.0/24" new_name: "new"}`),
		newSample(TenantGrowth, `update_subnet {name: "old" dns_servers: "10.0.0.53" search_domain: "a.example"}`),
		newSample(TenantNoGrowth, `delete_subnet {name: "old"}`),

		newSample(TenantGrowth, `create_port {name: "new" subnets: "old" mac: "02:00:00:00:01:01" tags: "db" ip_forwarding: true}`),
		newSample(OperatorGrowth, `create_port {name: "new" host: "host-2" addresses: "10.0.0.9"}`),
		newSample(OperatorGrowth, `create_port {name: "new" max_bits_per_second: 9000 max_packets_per_second: 9}`),
		newSample(TenantNoGrowth, `update_port {name: "old" addresses: "10.0.0.9" mac: "02:00:00:00:01:01" tags: "db" ip_forwarding: true}`),
		newSample(TenantNoGrowth, `update_port {name: "old" new_name: "new"}`),
		newSample(TenantGrowth, `update_port {name: "old" tags: ["a", "b", "c", "d", "e"]}`),
		newSample(TenantGrowth, `update_port {name: "old" addresses: ["10.0.0.8", "10.0.0.9"]}`),
		newSample(OperatorNoGrowth, `update_port {name: "old" max_bits_per_second: 9000 max_packets_per_second: 9}`),
		newSample(OperatorNoGrowth, `move_port {name: "old" host: "host-2"}`),
		newSample(TenantNoGrowth, `delete_port {name: "old"}`),

		newSample(TenantGrowth, `create_rule {name: "new" direction: "egress" action: "allow" priority: 7 protocol: "tcp" ports: "22"
			remote_prefixes: "10.0.0.0/8" remote_tags: "db" target_tags: "web"}`),
		newSample(TenantNoGrowth, `update_rule {rule {name: "old" action: "allow" target_tags: "db"}}`),
		newSample(TenantNoGrowth, `delete_rule {name: "old"}`),

		newSample(TenantGrowth, `create_route {name: "new" prefix: "::/0" next_hop: "target"}`),
		newSample(TenantNoGrowth, `update_route {name: "old" prefix: "0.0.0.0/0"}`),
		newSample(TenantNoGrowth, `update_route {name: "old" next_hop: "drop"}`),
		newSample(TenantNoGrowth, `delete_route {name: "old"}`),

		newSample(TenantGrowth, `create_public_address {name: "new" pool: "public"}`),
		newSample(TenantNoGrowth, `delete_public_address {name: "old"}`),
		newSample(TenantGrowth, `create_nat {name: "new" public_addresses: ["old", "spare"] block_size: 64}`),
		newSample(TenantGrowth, `update_nat {name: "old" public_addresses: "spare" block_size: 4096}`),
		newSample(TenantNoGrowth, `delete_nat {name: "old"}`),
		newSample(TenantGrowth, `create_port {name: "new" public_addresses: "old" nat: "old"}`),
		newSample(TenantGrowth, `update_port {name: "old" public_addresses: "old" nat: "old"}`),

		newSample(TenantGrowth, `create_load_balancer {name: "new" address: "10.1.0.9" subnet: "old" protocol: "udp" ports: "53"
			backend_tag: "web" health_check: "http:8080/ready" passthrough: true}`),
		newSample(TenantGrowth, `create_load_balancer {name: "new" public_address: "old" ports: "443" backend_tag: "db"}`),
		newSample(TenantGrowth, `update_load_balancer {name: "old" address: "10.1.0.9" subnet: "old" protocol: "udp" ports: "53"
			backend_tag: "db" health_check: "tcp:53" passthrough: true}`),
		newSample(TenantGrowth, `update_load_balancer {name: "old" public_address: "old"}`),
		newSample(TenantNoGrowth, `delete_load_balancer {name: "old"}`),
		newSample(TenantGrowth, `create_port {name: "new" tags: "web" draining: true}`),
		newSample(TenantNoGrowth, `update_port {name: "old" draining: true}`),
		newSample(TenantGrowth, `create_route {name: "new" prefix: "0.0.0.0/0" next_hop_load_balancer: "hop"}`),
		newSample(TenantNoGrowth, `update_route {name: "old" next_hop_load_balancer: "hop"}`),
	}
}

func parseOperation(text string) *fathomv1.Operation {
	operation := &fathomv1.Operation{}
	if err := prototext.Unmarshal([]byte(text), operation); err != nil {
		panic(err)
	}
	return operation
}

func newSample(admission Admission, text string) Sample {
	return Sample{parseOperation(text), strings.Fields(text)[0], admission}
}

// ListOperationFields returns the cases of fathomv1.Operation. Each is named VERB_KIND.
func ListOperationFields() (fields []protoreflect.FieldDescriptor) {
	cases := (&fathomv1.Operation{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range cases.Len() {
		fields = append(fields, cases.Get(index))
	}
	return fields
}

// ListKindNames returns the kinds of tenant resources that the API can create.
func ListKindNames() (names []string) {
	for _, field := range ListOperationFields() {
		if name, isCreation := strings.CutPrefix(string(field.Name()), "create_"); isCreation && name != "tenant" {
			names = append(names, name)
		}
	}
	return names
}
