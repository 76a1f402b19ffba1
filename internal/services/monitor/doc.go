// Package monitor checks the bridge against its own two nodes, and pauses both ledgers when the bridge is not sound.
//
// Package judge makes the decisions. In this package, a follower reads each ledger's head, an outboxLookup finds entries of
// an outbox, a review checks past deliveries for being early, and a pauser gets the pause into a block.
//
// An inbox's cursor holds a running hash of all that it has consumed, so one comparison with the source checks every delivery
// ever made. The monitor therefore checks the present first, and then reviews what it missed, newest first. It accuses a
// delivery only on the evidence of a final entry, or of a source block that was stamped after the delivery, since a node
// that lags shows neither. It asks twice for whatever a pause rests on, so one garbled reply proves nothing.
//
// Each pause names the last resume that the monitor has seen, and the contract refuses it after a later one. So a monitor
// whose node lags cannot undo a resume.
//
// Monitor.Step drives all of them without a goroutine, clock or disk of its own, and Run supplies those. The monitor shares
// no logic with the signers, so that one bug cannot affect both. See docs/monitor.md.
package monitor
