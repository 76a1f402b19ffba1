// Package fillersim steps real fillers against the compiled contracts, in one goroutine. A seed decides everything.
//
// The parts, in reading order:
//
//	world.go    one run, its tick, and the honest bridge between the ledgers
//	ledger.go   blocks, reorgs, and a mempool that never forgets a transaction
//	node.go     what a filler sees of a ledger, and the node that lies to it
//	traffic.go  the depositors
//	faults.go   what goes wrong
//	judge.go    what must never happen, and what must happen once the faults end
//
// The judge shares no logic with the filler. It knows each payment by its recipient, who gets no other.
package fillersim
