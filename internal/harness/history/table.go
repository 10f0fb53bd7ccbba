package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	nanosecondsPerUnit = 1000
	maxColumnCount     = 14
	// refusedBit follows the reply bit and the eight bits of the hop count in their column.
	refusedBit = 9
)

var errMalformedTable = errors.New("malformed table block")

// row holds the integer columns of one record.
type row [maxColumnCount]int64

// tableCodec converts between records and the table encoding.
type tableCodec[Record any] struct {
	kind        blockKind
	columnCount int
	getSortKey  func(*Record) uint64
	toRow       func(*Record, *row)
	fromRow     func(*row) Record
}

var reportCodec = tableCodec[Report]{
	kind:        blockReports,
	columnCount: 5,
	getSortKey:  func(r *Report) uint64 { return r.TenantID },
	toRow: func(r *Report, out *row) {
		*out = row{
			int64(r.TenantID), int64(r.Version), r.Time / nanosecondsPerUnit, int64(r.Host), encodeBool(r.Initial),
		}
	},
	fromRow: func(r *row) Report {
		return Report{
			TenantID: uint64(r[0]),
			Version:  uint64(r[1]),
			Time:     r[2] * nanosecondsPerUnit,
			Host:     uint32(r[3]),
			Initial:  r[4] != 0,
		}
	},
}

var sendCodec = tableCodec[Send]{
	kind:        blockSends,
	columnCount: 7,
	getSortKey:  func(s *Send) uint64 { return s.FlowID },
	toRow:       encodeSend,
	fromRow:     decodeSend,
}

var deliveryCodec = tableCodec[Delivery]{
	kind:        blockDeliveries,
	columnCount: 14,
	getSortKey:  func(d *Delivery) uint64 { return d.Send.FlowID },
	toRow: func(d *Delivery, out *row) {
		encodeSend(&d.Send, out)
		out[7] = d.Time/nanosecondsPerUnit - out[2]
		out[8] = int64(d.Receiver.TenantID ^ d.Send.Sender.TenantID)
		out[9] = int64(d.Receiver.PortID)
		out[10] = int64(d.Receiver.Host)
		out[11] = int64(d.Path)
		out[12], out[13] = int64(binary.BigEndian.Uint64(d.ReplySource[:8])), int64(binary.BigEndian.Uint64(d.ReplySource[8:]))
	},
	fromRow: func(r *row) Delivery {
		delivery := decodeSourcelessDelivery(r)
		binary.BigEndian.PutUint64(delivery.ReplySource[:8], uint64(r[12]))
		binary.BigEndian.PutUint64(delivery.ReplySource[8:], uint64(r[13]))
		return delivery
	},
}

var sourcelessDeliveryCodec = tableCodec[Delivery]{kind: blockSourcelessDeliveries, columnCount: 12, fromRow: decodeSourcelessDelivery}

func decodeSourcelessDelivery(r *row) Delivery {
	return Delivery{
		Send:     decodeSend(r),
		Time:     (r[2] + r[7]) * nanosecondsPerUnit,
		Path:     Path(r[11]),
		Receiver: Endpoint{TenantID: uint64(r[8] ^ r[4]), PortID: uint64(r[9]), Host: uint32(r[10])},
	}
}

func encodeSend(s *Send, out *row) {
	*out = row{
		int64(s.FlowID), int64(s.Sequence), s.Time / nanosecondsPerUnit,
		encodeBool(s.Refused)<<refusedBit | int64(s.Hop)<<1 | encodeBool(s.Reply),
		int64(s.Sender.TenantID), int64(s.Sender.PortID), int64(s.Sender.Host),
	}
}

func decodeSend(r *row) Send {
	return Send{
		FlowID:   uint64(r[0]),
		Sequence: uint32(r[1]),
		Time:     r[2] * nanosecondsPerUnit,
		Reply:    r[3]&1 != 0,
		Hop:      uint8(r[3] >> 1),
		Refused:  r[3]>>refusedBit&1 != 0,
		Sender:   Endpoint{TenantID: uint64(r[4]), PortID: uint64(r[5]), Host: uint32(r[6])},
	}
}

func encodeBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}

// tableScratch holds the buffers that encode reuses between blocks.
type tableScratch struct {
	order   []sortEntry
	columns [maxColumnCount][]byte
	payload []byte
}

type sortEntry struct {
	key   uint64
	index int
}

// encode returns the table of records in stable order of their sort key. The
// result is valid until the next use of scratch.
func (c *tableCodec[Record]) encode(records []Record, scratch *tableScratch) []byte {
	scratch.order = scratch.order[:0]
	for index := range records {
		scratch.order = append(scratch.order, sortEntry{c.getSortKey(&records[index]), index})
	}
	slices.SortFunc(scratch.order, func(a, b sortEntry) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return a.index - b.index
	})
	columns := scratch.columns[:c.columnCount]
	var previous, current row
	for _, entry := range scratch.order {
		c.toRow(&records[entry.index], &current)
		for column := range columns {
			columns[column] = binary.AppendVarint(columns[column], current[column]-previous[column])
		}
		previous = current
	}
	scratch.payload = binary.AppendUvarint(scratch.payload[:0], uint64(len(records)))
	for column := range columns {
		scratch.payload = append(scratch.payload, columns[column]...)
		columns[column] = columns[column][:0]
	}
	return scratch.payload
}

// decode passes the records of a table to visit, reusing the buffer cells.
func (c *tableCodec[Record]) decode(payload []byte, cells *[]int64, visit func(Record)) error {
	storedCount, offset := binary.Uvarint(payload)
	if offset <= 0 || storedCount > maxBlockRecords {
		return errMalformedTable
	}
	rowCount := int(storedCount)
	differences := slices.Grow((*cells)[:0], rowCount*c.columnCount)[:rowCount*c.columnCount]
	*cells = differences
	for index := range differences {
		zigzag, length := binary.Uvarint(payload[offset:])
		if length <= 0 {
			return errMalformedTable
		}
		differences[index] = int64(zigzag>>1) ^ -int64(zigzag&1)
		offset += length
	}
	var current row
	for index := range rowCount {
		for column := range c.columnCount {
			current[column] += differences[column*rowCount+index]
		}
		visit(c.fromRow(&current))
	}
	return nil
}
