package dispatch

import (
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/services/gateway/store"
)

// packing is how a queue's payments are gathered.
type packing struct {
	full   int           // so many are sealed at once
	rate   int           // the most full batches a second
	page   int           // the most in one plan
	linger time.Duration // how long fewer wait for company, unless blocks are slow and regular
}

var packings = [len(store.Queues)]packing{
	store.Deposits:          {1_000, 4, 4_000, 400 * time.Millisecond},
	store.Burns:             {1_000, 4, 4_000, 400 * time.Millisecond},
	store.Instant:           {1_000, 2, 4_000, 100 * time.Millisecond},
	store.SponsoredDeposits: {30, 2, 240, 400 * time.Millisecond},
	store.SponsoredBurns:    {client.MaxBatch, 2, 4 * client.MaxBatch, 400 * time.Millisecond},
}

// Blocks are worth timing between these. Longer gaps are those of a ledger without a schedule.
const (
	minTimedBlock = 3 * time.Second
	maxTimedBlock = 15 * time.Second
)

// leads are how long before a block is due short batches go. The first leaves time for a slow node. The second is for what has come
// since, because a timestamp is rounded down by up to a second.
var leads = [...]time.Duration{1500 * time.Millisecond, 600 * time.Millisecond}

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

// mostInFlight is how many batches may be in no block before sealing waits. The rest of a backlog can still be cancelled.
// It allows for its rate until the block is due, and for all the short ones of some seconds more.
func (p packing) mostInFlight(blockTime time.Duration) int {
	const slack = 6400 * time.Millisecond
	return p.rate*int(min(blockTime, maxTimedBlock)/time.Second) + int(slack/p.linger)
}
