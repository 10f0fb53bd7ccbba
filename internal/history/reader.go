package history

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// File is one file of a history.
type File struct {
	Path   string
	Header *simv1.Header
}

// Visitor receives the records of a file in their stored order. Blocks whose
// function is nil are skipped without decompression.
type Visitor struct {
	Event    func(*simv1.Event)
	Report   func(Report)
	Send     func(Send)
	Delivery func(Delivery)
}

// ListFiles returns the history files in directory, ordered by source and start time.
func ListFiles(directory string) ([]File, error) {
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
		err := readBlocks(file.Path, func(blocks *blockReader) error {
			if kind, err := blocks.readNext(); err != nil || kind != blockHeader {
				return errors.Join(errors.New("the first block is not a header"), err)
			}
			return blocks.decode(file.Header.UnmarshalVT)
		})
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	slices.SortFunc(files, func(a, b File) int {
		return cmp.Or(cmp.Compare(a.Header.Source, b.Header.Source), cmp.Compare(a.Header.StartTime, b.Header.StartTime))
	})
	return files, nil
}

// Read passes the records of the file to visitor. endTime is 0 if the
// file has no end block, because its writer was killed or is still running.
func (f File) Read(visitor Visitor) (endTime int64, err error) {
	err = readBlocks(f.Path, func(blocks *blockReader) error {
		for {
			kind, err := blocks.readNext()
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				return nil
			} else if err != nil {
				return err
			}
			switch kind {
			case blockHeader:
			case blockEvents:
				err = visitEvents(blocks, visitor.Event)
			case blockReports:
				err = visitTable(blocks, &reportCodec, visitor.Report)
			case blockSends:
				err = visitTable(blocks, &sendCodec, visitor.Send)
			case blockDeliveries:
				err = visitTable(blocks, &deliveryCodec, visitor.Delivery)
			case blockEnd:
				return blocks.decode(func(payload []byte) error {
					endTime, _ = binary.Varint(payload)
					return nil
				})
			default:
				err = fmt.Errorf("unknown block kind %d", kind)
			}
			if err != nil {
				return err
			}
		}
	})
	return endTime, err
}

func visitEvents(blocks *blockReader, visit func(*simv1.Event)) error {
	if visit == nil {
		return nil
	}
	var batch simv1.EventBatch
	if err := blocks.decode(batch.UnmarshalVT); err != nil {
		return err
	}
	for _, event := range batch.Events {
		visit(event)
	}
	return nil
}

func visitTable[Record any](blocks *blockReader, codec *tableCodec[Record], visit func(Record)) error {
	if visit == nil {
		return nil
	}
	return blocks.decode(func(payload []byte) error { return codec.decode(payload, &blocks.rows, visit) })
}

// blockReader iterates over the blocks of one file.
type blockReader struct {
	input      *bufio.Reader
	decoder    *zstd.Decoder
	compressed []byte
	payload    []byte
	rows       []row
}

// readBlocks opens the file at path, checks its format version and calls read.
func readBlocks(path string, read func(*blockReader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlockSize))
	if err != nil {
		return err
	}
	defer decoder.Close()
	blocks := &blockReader{input: bufio.NewReader(file), decoder: decoder}
	magic := make([]byte, len(fileMagic))
	if _, err := io.ReadFull(blocks.input, magic); err != nil || string(magic) != fileMagic {
		return fmt.Errorf("history file %s: starts with %q, expected %q", path, magic, fileMagic)
	}
	if err := read(blocks); err != nil {
		return fmt.Errorf("history file %s: %w", path, err)
	}
	return nil
}

// readNext reads the next block without decompressing it.
func (r *blockReader) readNext() (blockKind, error) {
	var header [blockHeaderSize]byte
	if _, err := io.ReadFull(r.input, header[:]); err != nil {
		return 0, err
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	if length > maxBlockSize {
		return 0, fmt.Errorf("block length %d exceeds the limit %d", length, maxBlockSize)
	}
	r.compressed = slices.Grow(r.compressed[:0], length)[:length]
	_, err := io.ReadFull(r.input, r.compressed)
	return blockKind(header[0]), err
}

// decode decompresses the current block and passes its payload to parse.
func (r *blockReader) decode(parse func([]byte) error) (err error) {
	if r.payload, err = r.decoder.DecodeAll(r.compressed, r.payload[:0]); err != nil {
		return err
	}
	return parse(r.payload)
}
