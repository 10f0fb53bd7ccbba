package raftnode

// TCP repeats a lost segment after at least 200 ms, and doubles that for each further loss, so a connection that loses
// many packets stalls for seconds. While it does, its batches are also sent as UDP datagrams between the peer addresses,
// again and again until the recipient has them. That takes each batch once and in order, from whichever arrives first.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/wire"
)

const (
	// In each interval, a sender repeats up to maxCopiesPerInterval parts: 8 MB/s at most, and only while it is answered.
	// An interval lasts copyInterval or a round trip. Without answers it grows to maxCopyInterval, slowly enough to
	// lengthen the stall of a lossy connection by at most the share copyIntervalGrowthFactor.
	copyInterval             = 5 * time.Millisecond
	maxCopyInterval          = 250 * time.Millisecond
	copyIntervalGrowthFactor = 0.25
	maxCopiesPerInterval     = 32
	// maxUnansweredIntervals limits what a peer gets that has stopped, or whose network is congested.
	maxUnansweredIntervals = 8
	// copyPartSize keeps a datagram within the least MTU of IPv6.
	copyPartSize = 1100
	// A batch is copied only if it has at most maxCopiesPerInterval parts, and is among the last maxRetainedBatchCount
	// batches and maxRetainedBatchBytes bytes. Others wait for TCP.
	maxRetainedBatchCount = 512
	maxRetainedBatchBytes = 1 << 20
	copyKeySize           = 32
)

// A datagram is its kind (1), the sender's member ID (8), and a BatchCopy that is sealed with those as additional data.
const (
	kindCopy byte = iota + 1
	kindCopyAnswer

	copyHeaderSize = 9
)

func newCopyKey() []byte {
	key := make([]byte, copyKeySize)
	rand.Read(key)
	return key
}

// copyChannel carries the datagrams of one connection, in both directions. Without a cipher it carries none.
type copyChannel struct {
	cipher       cipher.AEAD
	selfID       uint64
	sendDatagram func([]byte)
}

func newCopyCipher(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil // An earlier release sends no key.
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	mustSucceed(err)
	return aead
}

func (e *engine) newCopyChannel(peerAddress string, key []byte) copyChannel {
	address, err := netip.ParseAddrPort(peerAddress)
	if err != nil || e.node.copySocket == nil {
		return copyChannel{}
	}
	return copyChannel{cipher: newCopyCipher(key), selfID: e.selfID, sendDatagram: func(datagram []byte) {
		_, _ = e.node.copySocket.WriteToUDPAddrPort(datagram, address) // A failure is one more lost packet.
	}}
}

func (c copyChannel) sendCopy(kind byte, message *shardv1.BatchCopy) {
	if c.cipher != nil {
		header := binary.BigEndian.AppendUint64([]byte{kind}, c.selfID)
		c.sendDatagram(c.cipher.Seal(slices.Clone(header), nil, mustEncode(message.MarshalVT()), header))
	}
}

// openCopy returns nil unless datagram is authentic.
func (c copyChannel) openCopy(datagram []byte) *shardv1.BatchCopy {
	if c.cipher == nil {
		return nil
	}
	message := new(shardv1.BatchCopy)
	content, err := c.cipher.Open(nil, nil, datagram[copyHeaderSize:], datagram[:copyHeaderSize])
	if err != nil || message.UnmarshalVT(content) != nil {
		return nil
	}
	return message
}

func (n *Node) openCopySocket() {
	address, err := netip.ParseAddrPort(n.config.Listener.Addr().String())
	if err == nil {
		n.copySocket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	}
	if err != nil {
		n.logger.Warn("cannot listen for UDP on the peer address, so packet loss will delay writes more", "error", err)
	}
}

// receiveCopies returns when the socket is closed.
func (n *Node) receiveCopies() {
	buffer := make([]byte, 2*copyPartSize)
	for {
		size, err := n.copySocket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if e := n.engine.Load(); e != nil && size > copyHeaderSize {
			e.handleDatagram(buffer[:size])
		}
	}
}

func (e *engine) handleDatagram(datagram []byte) {
	switch senderID := binary.BigEndian.Uint64(datagram[1:]); datagram[0] {
	case kindCopy:
		e.mutex.Lock()
		stream := e.inboundStreams[senderID]
		e.mutex.Unlock()
		if stream != nil && stream.batches.handleDatagram(datagram) != nil {
			stream.conn.Close()
		}
	case kindCopyAnswer:
		stored, _ := e.copySenders.Load(senderID)
		// The peer's heartbeats on the connection may be stalled too.
		if sender, found := stored.(*copySender); found && sender.handleAnswer(datagram, time.Since(e.startTime)) {
			_ = sender.conn.SetReadDeadline(time.Now().Add(peerTimeout)) // It fails only if the connection has ended.
		}
	}
}

// retainedBatch is immutable, except that only sendCopies uses encoded.
type retainedBatch struct {
	batch   *shardv1.Batch
	size    int64
	encoded []byte
}

// copySender repeats the latest batches of an outbound connection. It is safe for concurrent use.
type copySender struct {
	conn       *wire.Conn
	channel    copyChannel
	isEnabled  atomic.Bool
	wasEnabled chan struct{}
	isAnswered atomic.Bool

	mutex sync.Mutex
	// retained starts with the batch firstNumber.
	retained      []*retainedBatch
	firstNumber   uint64
	retainedBytes int64
	// missingNumber is that of the latest answer, unansweredCount intervals ago.
	missingNumber   uint64
	unansweredCount int
	pacer           backoff.Pacer
}

func newCopySender(conn *wire.Conn, channel copyChannel) *copySender {
	return &copySender{
		conn: conn, channel: channel, wasEnabled: make(chan struct{}, 1), unansweredCount: maxUnansweredIntervals,
		pacer: backoff.Pacer{Min: copyInterval, Max: maxCopyInterval, GrowthFactor: copyIntervalGrowthFactor},
	}
}

// addBatch takes the connection's next batch, and about its size in bytes.
func (s *copySender) addBatch(batch *shardv1.Batch, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retained, s.retainedBytes = append(s.retained, &retainedBatch{batch: batch, size: size}), s.retainedBytes+size
	for len(s.retained) > maxRetainedBatchCount || s.retainedBytes > maxRetainedBatchBytes {
		s.retainedBytes -= s.retained[0].size
		s.retained[0] = nil
		s.retained = s.retained[1:]
		s.firstNumber++
	}
}

func (s *copySender) setEnabled(isEnabled bool) {
	if !s.isEnabled.Swap(isEnabled) && isEnabled {
		notify.Wake(s.wasEnabled)
	}
}

// takeAnswered reports whether an answer has arrived since the last call.
func (s *copySender) takeAnswered() bool { return s.isAnswered.Swap(false) }

// handleAnswer reports whether datagram shows that the peer gets the connection's batches: it has advanced, or lacks none.
// A peer that only answers may be waiting for a batch that is too large or too old to copy, which needs a new connection.
func (s *copySender) handleAnswer(datagram []byte, now time.Duration) bool {
	answer := s.channel.openCopy(datagram)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if answer == nil || answer.Number < s.missingNumber || !s.isEnabled.Load() {
		return false
	}
	isDelivering := answer.Number > s.missingNumber || answer.Number >= s.firstNumber+uint64(len(s.retained))
	s.missingNumber, s.unansweredCount = answer.Number, 0
	requestTime := cmp.Or(time.Duration(answer.RequestTimeUs)*time.Microsecond, now)
	s.pacer.RecordAnswer(now - requestTime)
	s.isAnswered.Store(true)
	return isDelivering
}

func (e *engine) runCopySender(ctx context.Context, memberID uint64, s *copySender) error {
	e.copySenders.Store(memberID, s)
	defer e.copySenders.CompareAndDelete(memberID, s)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.wasEnabled:
		}
		for s.isEnabled.Load() && notify.Sleep(ctx, copyInterval) == nil {
			s.sendCopies(time.Since(e.startTime))
		}
	}
}

// listMissingBatches returns the first batches that the peer may lack, which start at number.
func (s *copySender) listMissingBatches() (number uint64, missing []*retainedBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unansweredCount++
	if s.unansweredCount > maxUnansweredIntervals || s.missingNumber < s.firstNumber {
		return 0, nil
	}
	missing = s.retained[min(s.missingNumber-s.firstNumber, uint64(len(s.retained))):]
	return s.missingNumber, slices.Clone(missing[:min(len(missing), maxCopiesPerInterval)])
}

// sendCopies does nothing before the next interval is due. It ends with a request for an answer.
func (s *copySender) sendCopies(now time.Duration) {
	s.mutex.Lock()
	remainingDelay := s.pacer.StartAttempt(now)
	s.mutex.Unlock()
	if remainingDelay > 0 {
		return
	}
	defer s.channel.sendCopy(kindCopy, &shardv1.BatchCopy{RequestTimeUs: now.Microseconds()})
	number, missing := s.listMissingBatches()
	remainingCount := maxCopiesPerInterval
	for offset, next := range missing {
		if next.encoded == nil {
			next.encoded = mustEncode(next.batch.MarshalVT())
		}
		parts := slices.Collect(slices.Chunk(next.encoded, copyPartSize))
		if remainingCount -= len(parts); remainingCount < 0 {
			return
		}
		for index, part := range parts {
			s.channel.sendCopy(kindCopy, &shardv1.BatchCopy{
				Number: number + uint64(offset), PartIndex: uint32(index), PartCount: uint32(len(parts)), Part: part,
			})
		}
	}
}

// batchMerger posts each batch of an inbound connection once and in order. It is safe for concurrent use.
type batchMerger struct {
	channel   copyChannel
	postBatch func(*shardv1.Batch) error

	mutex sync.Mutex
	// isOpen is set after the sender's previous connection has ended, and until this one does.
	isOpen     bool
	nextNumber uint64
	// parts is by batch number, from nextNumber on. A missing part is nil.
	parts map[uint64][][]byte
}

func (m *batchMerger) open() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isOpen, m.parts = true, map[uint64][][]byte{}
}

func (m *batchMerger) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isOpen, m.parts = false, nil
}

// addOriginal takes the batches of the connection itself, in order.
func (m *batchMerger) addOriginal(number uint64, batch *shardv1.Batch) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if number < m.nextNumber || !m.isOpen {
		return nil
	}
	return m.postBatches(batch)
}

// postBatches posts next, unless it is nil, and then the complete copies that follow. The caller holds the mutex.
func (m *batchMerger) postBatches(next *shardv1.Batch) (err error) {
	for ; err == nil; next = nil {
		if next == nil {
			parts := m.parts[m.nextNumber]
			if parts == nil || slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
				return nil
			}
			next = new(shardv1.Batch)
			err = next.UnmarshalVT(bytes.Join(parts, nil))
		}
		if err == nil {
			err = m.postBatch(next)
		}
		delete(m.parts, m.nextNumber)
		m.nextNumber++
	}
	m.isOpen = false
	return err
}

// handleDatagram returns an error if the connection must end.
func (m *batchMerger) handleDatagram(datagram []byte) error {
	received := m.channel.openCopy(datagram)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case received == nil || !m.isOpen:
	case received.PartCount == 0:
		m.channel.sendCopy(kindCopyAnswer, &shardv1.BatchCopy{Number: m.nextNumber, RequestTimeUs: received.RequestTimeUs})
	case received.Number-m.nextNumber < maxCopiesPerInterval && received.PartCount <= maxCopiesPerInterval:
		if m.parts[received.Number] == nil {
			m.parts[received.Number] = make([][]byte, received.PartCount)
		}
		if parts := m.parts[received.Number]; received.PartIndex < uint32(len(parts)) {
			parts[received.PartIndex] = received.Part
		}
		return m.postBatches(nil)
	}
	return nil
}
