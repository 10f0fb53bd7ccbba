package history

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

var errMalformedEvents = errors.New("malformed event block")

// tenantIDFields holds the number of the field tenant_id by the number of the Event's field whose message has one.
var tenantIDFields = func() map[protowire.Number]protowire.Number {
	numbers := map[protowire.Number]protowire.Number{}
	kinds := (*simv1.Event)(nil).ProtoReflect().Descriptor().Fields()
	for index := range kinds.Len() {
		if field := kinds.Get(index).Message().Fields().ByName("tenant_id"); field != nil {
			numbers[kinds.Get(index).Number()] = field.Number()
		}
	}
	return numbers
}()

// IsOfTenant reports whether event is of a kind that has a tenant_id.
func IsOfTenant(event *simv1.Event) bool {
	message := event.ProtoReflect()
	kind := message.WhichOneof(message.Descriptor().Oneofs().Get(0))
	return kind != nil && tenantIDFields[kind.Number()] != 0
}

// visitTenantEvents decodes only those events of an encoded EventBatch that have a tenant_id that visitor selects.
// Skipping an event costs a small fraction of decoding it.
func visitTenantEvents(batch []byte, visitor *Visitor) error {
	for len(batch) > 0 {
		_, encodedEvent, length := consumeMessage(batch)
		if length < 0 {
			return errMalformedEvents
		}
		batch = batch[length:]
		kind, body, _ := consumeMessage(encodedEvent)
		if field := tenantIDFields[kind]; field == 0 || !visitor.SelectsTenant(findVarint(body, field)) {
			continue
		}
		event := &simv1.Event{}
		if err := event.UnmarshalVT(encodedEvent); err != nil {
			return err
		}
		visitor.Event(event)
	}
	return nil
}

// consumeMessage parses a length-delimited field at the start of data. length is negative if there is none.
func consumeMessage(data []byte) (number protowire.Number, message []byte, length int) {
	number, wireType, tagLength := protowire.ConsumeTag(data)
	if tagLength < 0 || wireType != protowire.BytesType {
		return 0, nil, -1
	}
	if message, length = protowire.ConsumeBytes(data[tagLength:]); length < 0 {
		return 0, nil, -1
	}
	return number, message, tagLength + length
}

// findVarint returns the value of the field with the given number in an encoded message, or 0.
func findVarint(message []byte, number protowire.Number) uint64 {
	for {
		current, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return 0
		}
		if current == number && wireType == protowire.VarintType {
			value, _ := protowire.ConsumeVarint(message[protowire.SizeTag(number):])
			return value
		}
		message = message[length:]
	}
}
