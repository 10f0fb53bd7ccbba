package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// File is one file of a history, as it was when it was listed, or a run of its blocks.
type File struct {
	Path   string
	Header *simv1.Header
	blocks []block
	// isEarlier is set for a file of a run that the history's run continued.
	isEarlier bool
}

// block locates the compressed payload of one block.
type block struct {
	kind   blockKind
	length uint32
	offset int64
}

// Visitor receives the records of a file in their stored order. Blocks whose
// function is nil are skipped without decompression.
type Visitor struct {
	Event    func(*simv1.Event)
	Report   func(Report)
	Send     func(Send)
	Delivery func(Delivery)
	// SelectsTenant, if set, restricts Event to the events that have a tenant_id for which it is true.
	SelectsTenant func(tenantID uint64) bool
}

// ListFiles returns the history files in directory, ordered by source and start time.
func ListFiles(directory string) ([]File, error) {
	files, err := indexFiles(directory)
	if err != nil {
		return nil, err
	}
	earlierFiles, err := listEarlierFiles(directory)
	if err != nil {
		return nil, err
	}
	return slices.SortedFunc(slices.Values(append(files, earlierFiles...)), func(a, b File) int {
		return cmp.Or(cmp.Compare(a.Header.Source, b.Header.Source), cmp.Compare(a.Header.StartTime, b.Header.StartTime))
	}), nil
}

func indexFiles(directory string) ([]File, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var files []File
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), FileExtension) {
			continue
		}
		file := File{Path: filepath.Join(directory, entry.Name()), Header: &simv1.Header{}}
		if err := readBlocks(file.Path, file.readIndex); err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// readIndex reads the header, and locates each complete block.
func (f *File) readIndex(reader *blockReader) error {
	magic := make([]byte, len(fileMagic))
	if _, err := reader.file.ReadAt(magic, 0); err != nil || string(magic) != fileMagic {
		return fmt.Errorf("starts with %q, expected %q", magic, fileMagic)
	}
	info, err := reader.file.Stat()
	if err != nil {
		return err
	}
	for offset := int64(len(fileMagic)); offset+blockHeaderSize <= info.Size(); {
		var header [blockHeaderSize]byte
		if _, err := reader.file.ReadAt(header[:], offset); err != nil {
			return err
		}
		next := block{blockKind(header[0]), binary.BigEndian.Uint32(header[1:]), offset + blockHeaderSize}
		if next.length > maxBlockSize {
			return fmt.Errorf("block length %d exceeds the limit %d", next.length, maxBlockSize)
		}
		offset = next.offset + int64(next.length)
		if offset <= info.Size() {
			f.blocks = append(f.blocks, next)
		}
	}
	if len(f.blocks) == 0 || f.blocks[0].kind != blockHeader {
		return errors.New("the first block is not a header")
	}
	return reader.decode(f.blocks[0], f.Header.UnmarshalVT)
}

// Split returns consecutive parts of about partBytes each, which can be read concurrently.
func (f File) Split(partBytes int64) (parts []File) {
	first := 0
	for index, current := range f.blocks {
		if current.offset-f.blocks[first].offset >= partBytes || index == len(f.blocks)-1 {
			parts = append(parts, File{f.Path, f.Header, f.blocks[first : index+1], f.isEarlier})
			first = index + 1
		}
	}
	return parts
}

// Sizes holds stored byte counts. Packets is that of sends and deliveries.
type Sizes struct{ Events, Reports, Packets int64 }

// CountBytes returns the stored size of each kind of record.
func (f File) CountBytes() (sizes Sizes) {
	for _, current := range f.blocks {
		switch current.kind {
		case blockEvents:
			sizes.Events += int64(current.length)
		case blockReports:
			sizes.Reports += int64(current.length)
		case blockSends, blockDeliveries, blockSourcelessDeliveries:
			sizes.Packets += int64(current.length)
		}
	}
	return sizes
}

// Read passes the records of the file to visitor. endTime is 0 if the
// file has no end block, because its writer was killed or is still running.
func (f File) Read(visitor Visitor) (endTime int64, err error) {
	if f.isEarlier {
		visitor = visitor.restrictToWrites()
	}
	err = readBlocks(f.Path, func(reader *blockReader) (err error) {
		for _, current := range f.blocks {
			switch current.kind {
			case blockHeader:
			case blockEvents:
				err = visitEvents(reader, current, &visitor)
			case blockReports:
				err = visitTable(reader, current, &reportCodec, visitor.Report)
			case blockSends:
				err = visitTable(reader, current, &sendCodec, visitor.Send)
			case blockDeliveries:
				err = visitTable(reader, current, &deliveryCodec, visitor.Delivery)
			case blockSourcelessDeliveries:
				err = visitTable(reader, current, &sourcelessDeliveryCodec, visitor.Delivery)
			case blockEnd:
				return reader.decode(current, func(payload []byte) error {
					endTime, _ = binary.Varint(payload)
					return nil
				})
			default:
				err = fmt.Errorf("unknown block kind %d", current.kind)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return endTime, err
}

func visitEvents(reader *blockReader, current block, visitor *Visitor) error {
	if visitor.Event == nil {
		return nil
	}
	if visitor.SelectsTenant != nil {
		return reader.decode(current, func(batch []byte) error { return visitTenantEvents(batch, visitor) })
	}
	var batch simv1.EventBatch
	if err := reader.decode(current, batch.UnmarshalVT); err != nil {
		return err
	}
	for _, event := range batch.Events {
		visitor.Event(event)
	}
	return nil
}

func visitTable[Record any](reader *blockReader, current block, codec *tableCodec[Record], visit func(Record)) error {
	if visit == nil {
		return nil
	}
	return reader.decode(current, func(payload []byte) error { return codec.decode(payload, &reader.cells, visit) })
}

// blockReader decodes blocks of one file.
type blockReader struct {
	file       *os.File
	decoder    *zstd.Decoder
	compressed []byte
	payload    []byte
	cells      []int64
}

var blockReaders = sync.Pool{New: func() any { return &blockReader{} }}

// readBlocks opens the file at path and calls read.
func readBlocks(path string, read func(*blockReader) error) (err error) {
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	if reader.decoder == nil {
		reader.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
			zstd.WithDecoderMaxMemory(maxBlockSize))
		if err != nil {
			return err
		}
	}
	reader.file, err = os.Open(path)
	if err != nil {
		return err
	}
	defer reader.file.Close()
	if err := read(reader); err != nil {
		return fmt.Errorf("history file %s: %w", path, err)
	}
	return nil
}

// decode decompresses current and passes its payload to parse.
func (r *blockReader) decode(current block, parse func([]byte) error) (err error) {
	r.compressed = slices.Grow(r.compressed[:0], int(current.length))[:current.length]
	if _, err := r.file.ReadAt(r.compressed, current.offset); err != nil {
		return err
	}
	r.payload, err = r.decoder.DecodeAll(r.compressed, r.payload[:0])
	if err != nil {
		return err
	}
	return parse(r.payload)
}
