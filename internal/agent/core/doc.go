// Package core is the host agent's state machine. It has no goroutines, reads no clock and does no I/O, so that the
// production shell (package agent) and a seeded simulation can both drive it.
package core
