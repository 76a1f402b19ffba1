package lookups

import (
	"context"
	"sync"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/protocol"
)

const pollStatusEvery = 25 * time.Millisecond

// watchLag times each new block from the validators to the replica's index, until ctx ends.
// A block that is not in by then counts for as long as it has waited.
func (l *load) watchLag(ctx context.Context) (lags []time.Duration) {
	var mu sync.Mutex
	var watchers sync.WaitGroup
	announced := [2]map[uint64]time.Time{{}, {}}
	for _, ledger := range protocol.Sides {
		highest := uint64(0)
		for _, url := range l.Plan.Sockets(ledger) { // A block's time runs from the first node that has it.
			node := ethrpc.Dial(genesis.Deployment.End(ledger).ChainID, url)
			watchers.Go(func() {
				node.Watch(ctx, func() {
					mu.Lock()
					defer mu.Unlock()
					if head, err := node.Head(ctx); err == nil && head.Number > highest {
						highest, announced[ledger][head.Number] = head.Number, time.Now()
						l.mu.Lock()
						l.announced[ledger][head.Number] = time.Now()
						l.mu.Unlock()
					}
				})
			})
		}
	}
	settle := func(indexed func(ledger int, block uint64) bool) {
		mu.Lock()
		defer mu.Unlock()
		for ledger, blocks := range announced {
			for block, at := range blocks {
				if indexed(ledger, block) {
					lags = append(lags, time.Since(at))
					delete(blocks, block)
				}
			}
		}
	}
	for service.Sleep(ctx, pollStatusEvery) {
		var status api.Status
		if l.getJSON(ctx, "/v1/status", &status) {
			settle(func(ledger int, block uint64) bool {
				return block <= [...]uint64{status.Ashgrove.Indexed, status.Brindle.Indexed}[ledger]
			})
		}
	}
	settle(func(int, uint64) bool { return true })
	watchers.Wait()
	return lags
}
