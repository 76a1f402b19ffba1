// Package phases watches a running network, and shows where the time from finality to delivery goes. It follows lane 0, which has
// nearly all transfers, and assumes that no reorg comes meanwhile.
package phases

import (
	"context"
	"strings"
	"sync"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

const lane = 0

// rise is a moment at which a height or a count rose to a value.
type rise struct {
	to uint64
	at time.Time
}

// block has a lane's counts at one block.
type block struct{ sent, delivered uint64 }

// ledger is what was seen of one ledger.
type ledger struct {
	finality protocol.Confirmations
	blocks   map[uint64]block
	heads    map[string][]rise // by node
	signed   map[string][]rise // by signer, of this ledger's outbox
}

// Record is all that Watch saw.
type Record struct {
	mu      sync.Mutex
	ledgers [len(protocol.Sides)]ledger
	usage   map[string][]sample // by process
}

// Watch records a network's blocks, signatures and processes until ctx ends.
func Watch(ctx context.Context, manifest network.Manifest) *Record {
	r := &Record{usage: map[string][]sample{}}
	var watching sync.WaitGroup
	for _, side := range protocol.Sides {
		l, end := &r.ledgers[side], manifest.Ledgers.End(side)
		*l = ledger{blocks: map[uint64]block{}, heads: map[string][]rise{}, signed: map[string][]rise{}}
		for _, process := range manifest.Processes {
			if process.Ledger == side.String() {
				watching.Go(func() { r.watchNode(ctx, l, end, process) })
			} else if strings.HasPrefix(process.Name, "signer-") && process.Ledger == "" {
				watching.Go(func() { r.watchFeed(ctx, l, side.Outbound(), process) })
			}
		}
	}
	for _, process := range manifest.Processes {
		if !strings.HasPrefix(process.Name, "gateway-db") { // PostgreSQL works in other processes than the one that is listed.
			watching.Go(func() { r.watchProcess(ctx, process) })
		}
	}
	watching.Wait()
	return r
}

// watchNode notes when a node has each head. The monitor's node, which no transfer waits for, is also asked for each block's counts.
func (r *Record) watchNode(ctx context.Context, l *ledger, end protocol.End, process network.ProcessInfo) {
	node := ethrpc.Dial(end.ChainID, strings.Replace(process.RPC, "http", "ws", 1))
	defer node.Close()
	var reading sync.WaitGroup
	defer reading.Wait()
	var last uint64
	node.Watch(ctx, func() {
		head, err := node.Head(ctx)
		if err != nil {
			return
		}
		r.note(l.heads, process.Name, head.Number)
		for number := last + 1; last > 0 && number <= head.Number && strings.HasPrefix(process.Name, "monitor/"); number++ {
			reading.Go(func() { r.readBlock(ctx, l, bridge.Bridge{RPC: node, End: end}, number) })
		}
		last = head.Number
	})
}

// readBlock leaves out a block that it cannot read, and with it that block's wave.
func (r *Record) readBlock(ctx context.Context, l *ledger, contracts bridge.Bridge, number uint64) {
	header, err := contracts.RPC.HeaderByNumber(ctx, number)
	if err != nil {
		return
	}
	if status, err := contracts.Status(ctx, header.Hash); err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		l.finality, l.blocks[number] = status.Finality(), block{status.Outbox[lane].Count, status.Cursors[lane].Count}
	}
}

func (r *Record) watchFeed(ctx context.Context, l *ledger, direction protocol.Direction, process network.ProcessInfo) {
	for after := uint64(0); ctx.Err() == nil; {
		page, err := feed.Reader{}.Fetch(ctx, process.URL, direction, protocol.FeedQuery{After: after}, 5*time.Second)
		if err != nil {
			service.Sleep(ctx, time.Second)
		}
		for _, checkpoint := range page.Checkpoints {
			after = checkpoint.Lanes.Total()
			r.note(l.signed, process.Name, checkpoint.Lanes[lane].Count)
		}
	}
}

func (r *Record) note(rises map[string][]rise, name string, value uint64) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	rises[name] = append(rises[name], rise{value, now})
}
