package xdp

// DiscardUnflushed takes back the frames that Send has queued since the last Flush, and counts them as send errors.
func (s *Socket) DiscardUnflushed() {
	for flushedPosition := s.send.producer.Load(); s.sendPosition != flushedPosition; {
		s.sendPosition--
		s.freeFrames = append(s.freeFrames, s.send.getEntry(s.sendPosition).Addr)
		s.sendErrorCount.Add(1)
	}
}
