// Package monitor checks the bridge against its own two nodes, and pauses both ledgers when it is not sound.
//
// Package judge decides. This one reads the ledgers for it and acts on its word:
//
//	end       follows one ledger's head: its state, its deliveries, and the admin's pauses and resumes
//	finder    looks up a final entry of an outbox
//	review    goes through every delivery again, by timestamps, to catch those that were merely too early
//	pauser    gets a pause into a block, at any price that the key can pay
//
// Monitor.Step drives them all, with no goroutine, clock or disk of its own; Run supplies those.
// It shares no logic with the signers, so that one mistake cannot be made on both sides. See docs/monitor.md.
package monitor
