// Package core is the host agent's state machine. It has no goroutines, reads no clock and does no I/O, so that the
// production shell (package host) and a seeded simulation can both drive it.
//
// A driver of a Machine has these duties:
//
//   - Packets: call SendPackets for a VM's packets and ReceiveDatagram for the underlay's. Pass in the datagrams that
//     are already queued before each ApplyUpdate, so that they are not returned to a gateway for their age alone.
//   - DNS: a VM's UDP queries and their responses are packets like any other. Pass the messages of its TCP connections to
//     ReceiveTCPQuery, and the result of each Config.ForwardDNSQuery to FinishUpstreamQuery.
//   - Timers: call HandleTimers once NextDeadline has passed. Any other call can move the deadline.
//   - Session: start each session with StartSession, pass every update to ApplyUpdate, and send TakeReport whenever
//     HasReport returns true.
//   - Disk: whenever NeedsSave returns true, call BeginSave, make its records durable, then call FinishSave. Versions
//     and acknowledgements are reported only after that. After a restart, pass the records to Restore.
package core
