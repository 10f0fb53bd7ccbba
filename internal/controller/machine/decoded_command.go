package machine

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const (
	// writesField is the number of TenantCommand.writes.
	writesField = 2
	// The pool keeps no decodedCommand whose entry exceeded maxPooledEntrySize bytes, and no buffer for a request that
	// exceeded maxPooledRequestSize.
	maxPooledEntrySize   = 256 << 10
	maxPooledRequestSize = 1 << 10
)

// decodedCommand is a TenantCommand in memory that later entries reuse. A new object is a cache miss, and decoding made
// a third of a write's objects. Only the operations and refusals may be retained after release.
type decodedCommand struct {
	commandv1.TenantCommand
	// requests has the decoded Request of each write.
	requests []*fathomv1.WriteRequest
	// slots has the memory of the writes, and of more.
	slots       []*writeSlot
	encodedSize int
}

type writeSlot struct {
	write   commandv1.Write
	header  commandv1.Header
	request fathomv1.WriteRequest
}

var decodedCommands = sync.Pool{New: func() any { return new(decodedCommand) }}

// UnmarshalVT decodes a TenantCommand and its requests. c must be new or released.
func (c *decodedCommand) UnmarshalVT(encoded []byte) error {
	c.encodedSize = len(encoded)
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return protowire.ParseError(size)
		}
		var err error
		if number == writesField && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagSize:])
			err = c.addWrite(value)
		} else {
			err = c.TenantCommand.UnmarshalVT(encoded[:size])
		}
		if err != nil {
			return err
		}
		encoded = encoded[size:]
	}
	return nil
}

func (c *decodedCommand) addWrite(encoded []byte) error {
	if len(c.Writes) == len(c.slots) {
		c.slots = append(c.slots, new(writeSlot))
	}
	slot := c.slots[len(c.Writes)]
	slot.write.Header = &slot.header
	c.Writes, c.requests = append(c.Writes, &slot.write), append(c.requests, &slot.request)
	if err := slot.write.UnmarshalVT(encoded); err != nil {
		return err
	}
	return slot.request.UnmarshalVT(slot.write.Request)
}

// release returns c to the pool.
func (c *decodedCommand) release() {
	if c.encodedSize <= maxPooledEntrySize {
		c.reset()
		decodedCommands.Put(c)
	}
}

func (c *decodedCommand) reset() {
	for _, slot := range c.slots[:len(c.Writes)] {
		if len(slot.write.Request) > maxPooledRequestSize {
			*slot = writeSlot{}
		}
		clear(slot.write.HostIds)
		slot.header = commandv1.Header{Key: slot.header.Key[:0]}
		slot.write = commandv1.Write{Request: slot.write.Request[:0], HostIds: slot.write.HostIds}
		slot.request = fathomv1.WriteRequest{Operations: slices.Delete(slot.request.Operations, 0, len(slot.request.Operations))}
	}
	c.TenantCommand = commandv1.TenantCommand{Writes: c.Writes[:0]}
	c.requests, c.encodedSize = c.requests[:0], 0
}
