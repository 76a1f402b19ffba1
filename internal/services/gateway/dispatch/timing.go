package dispatch

import (
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/services/gateway/store"
)

// packing is how a queue's payments are gathered.
type packing struct {
	full   int           // so many are sealed at once
	work   tariff.Work   // about what one of the cheapest kind takes
	page   int           // the most in one plan
	linger time.Duration // how long fewer wait for company, unless blocks are slow and regular
}

var packings = [len(store.Queues)]packing{
	store.Deposits:          {1_000, tariff.UsualPayment, 4_000, 400 * time.Millisecond},
	store.Burns:             {1_000, tariff.UsualPayment, 4_000, 400 * time.Millisecond},
	store.Instant:           {1_000, tariff.UsualInstant, 4_000, 100 * time.Millisecond},
	store.SponsoredDeposits: {30, tariff.UsualSignedDeposit, 240, 400 * time.Millisecond},
	store.SponsoredBurns:    {client.MaxBatch, tariff.UsualSignedBurn, 4 * client.MaxBatch, 400 * time.Millisecond},
}

// Blocks are worth timing between these. Longer gaps are those of a ledger without a schedule.
const (
	minTimedBlock = 3 * time.Second
	maxTimedBlock = 15 * time.Second
)

// leads are how long before a block is due short batches go. The first leaves time for a slow node. The second is for what has come
// since, because a timestamp is rounded down by up to a second.
var leads = [...]time.Duration{1500 * time.Millisecond, 600 * time.Millisecond}

// pacedFor lengthens the linger where short batches would take over half of a ledger's gas. They would fill a small block long before
// it is made, and all payments after them would miss it.
func (p packing) pacedFor(head ethrpc.Header, blockTime time.Duration) packing {
	if head.MaxGas > 0 {
		p.linger = max(p.linger, min(blockTime, maxTimedBlock)/time.Duration(max(head.MaxGas/2/tariff.At(head).Of(tariff.UsualBatch), 1)))
	}
	return p
}

// cutOff returns the time before which a payment must have come for it to go now in a short batch.
func (p packing) cutOff(now, newestBlock time.Time, blockTime time.Duration) time.Time {
	if blockTime < minTimedBlock || blockTime > maxTimedBlock {
		return now.Add(-p.linger)
	}
	ago := blockTime
	for _, lead := range leads {
		ago = min(ago, ((now.Sub(newestBlock)+lead)%blockTime+blockTime)%blockTime)
	}
	return now.Add(-ago)
}

// patienceFor is how long a batch may wait for a block while a ledger takes them in good time.
func patienceFor(blockTime time.Duration) time.Duration {
	const slack = 6400 * time.Millisecond
	return min(blockTime, maxTimedBlock) + slack
}

// isBusy reports whether sealing must wait, so that the rest of a backlog can still be cancelled. The short batches of a block and some seconds may always be in flight.
// More may while the ledger takes them in good time.
func (p packing) isBusy(f flight, blockTime time.Duration) bool {
	patience := patienceFor(blockTime)
	return f.batches >= int(patience/p.linger) && f.longest > patience
}
