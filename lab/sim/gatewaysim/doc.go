// Package gatewaysim runs whole replicas of the gateway on the compiled contracts and a fake clock, and judges them as a
// company would: by the answers of the HTTP API, and by what the ledgers have paid.
//
// The parts, in reading order:
//
//	world.go, story.go     one run, and what a seed draws
//	ledger.go, node.go     two ledgers with an honest bridge between them, and what a process sees of them
//	database.go, conn.go   the database's server, and a process's connections to it
//	process.go             the code under test. No other file imports the gateway
//	traffic.go, company.go what the company and its customers want, and the requests that they make
//	account.go             whose they are, and what the other accounts must not see
//	onward.go              payments from one destination to the other
//	faults.go, operator.go what goes wrong, and who restores and recovers
//	incident.go            too deep a reorg, and its repair
//	judge.go               what must never happen, and what must happen once the faults end
//
// A run has a process to itself, which runtime_test.go builds so that a goroutine runs until it blocks. That makes a seed
// replay exactly, and is why nothing here takes a lock.
package gatewaysim
