// Package connections tests that connections through NAT and load balancers survive changes, and leave no entries. TCP and UDP
// stacks exchange packets through the state machines of hosts and an uplink, in virtual time. A seed determines a run.
// The race detector would slow that 20-fold, and one goroutine runs at a time, so its builds omit the tests.
package connections
