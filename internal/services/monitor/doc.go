// Package monitor checks the bridge against its own two nodes, and pauses both ledgers when the bridge is not sound.
//
// Package judge makes the decisions. In this package, a follower reads each ledger's head, an outboxLookup finds entries of
// an outbox, a review checks past deliveries for being early, and a pauser gets the pause into a block.
//
// Monitor.Step drives all of them without a goroutine, clock or disk of its own, and Run supplies those. The monitor shares
// no logic with the signers, so that one bug cannot affect both. See docs/monitor.md.
package monitor
