package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// TestEveryPortFieldReachesTheHost fails for a new field of UpdatePort until the slice has it, or it is listed here.
func TestEveryPortFieldReachesTheHost(t *testing.T) {
	// Hosts do not need the first four. TestEveryOperationReachesTheSlice covers the others.
	otherFields := strings.Fields("name new_name tags update_fields addresses mac public_addresses nat")
	samples := map[protoreflect.Kind]string{protoreflect.BoolKind: "true", protoreflect.Uint64Kind: "10000"}
	f := newOffloadedFlow(t)
	// Only the host of a backend needs the field draining.
	f.write(testTenant, parseOperation(`update_port: {name: %q, tags: "web"}`, f.web.Name),
		parseOperation(`create_load_balancer: {name: "front", backend_tag: "web"}`))
	fields := new(fathomv1.UpdatePort).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if slices.Contains(otherFields, string(field.Name())) {
			continue
		}
		require.Contains(t, samples, field.Kind(), "field %s has no sample value", field.Name())
		f.write(testTenant, parseOperation("update_port: {name: %q, %s: %s}", f.web.Name, field.Name(), samples[field.Kind()]))
		f.advanceTime(100 * time.Millisecond)
		held := f.hosts[0].ports[f.web.Id].ProtoReflect()
		heldField := held.Descriptor().Fields().ByName(field.Name())
		require.NotNil(t, heldField, "the slice lacks %s", field.Name())
		require.Equal(t, samples[field.Kind()], held.Get(heldField).String(), field.Name())
	}
}
