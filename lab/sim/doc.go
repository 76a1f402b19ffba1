// Package sim runs the signer's, the coordinator's and the monitor's own decision code and the compiled contracts in
// one goroutine, and simulates time, nodes and disks. A seed decides everything, so it replays exactly.
//
// The parts, in reading order:
//
//	sim.go, world.go      one run, and the tick that drives it
//	setup.go, story.go    what a seed draws: the bridge's settings, and the plot
//	ledger.go             two ledgers: blocks, a pool, reorgs
//	node.go, disk.go      what a service sees of a ledger, and what a signer keeps
//	distance.go           round trips, providers' limits, and the threads that wait for replies
//	services.go           the code under test, as processes that crash and restart
//	people.go             users and the admin
//	faults.go             what goes wrong by accident
//	liars.go, garble.go   and on purpose
//	routes.go             several routes on one home ledger, and those who carry transfers between them
//	oracle.go, books.go   what must never happen
//	onward.go             the same for onward transfers, and how soon they must move
//	reverts.go            why a batch reverted
//	progress.go           what must happen once the faults end
//
// The oracle shares no logic with the services. It works from the blocks, which it sees directly.
package sim
