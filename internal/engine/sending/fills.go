package sending

import (
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

const (
	// A quote judges by up to judgedLots lots, from the last lateBlocks blocks of Ashgrove, and the last two chunks of their lane.
	judgedLots = 10
	lateBlocks = 300
	// likeWithin is the factor within which a lot's sum is like a deposit's amount. A filler's gas and its risk both depend on that.
	likeWithin = 4
)

// lateLot is a lot that has lately been offered.
type lateLot struct {
	id          common.Hash
	block, last uint64 // of its last entry
	sum         protocol.Amount
}

// addFills completes a fast deposit's quote from the ledgers' logs, so it trusts no filler's word.
func (c *conditions) addFills(ctx context.Context, quote *reading.Quote, order Order) error {
	fast, home := quote.Fast, c.Source
	first := min(home.Head.Number, 1) // The time of block 0 is arbitrary.
	since, err := home.Header(ctx, home.Head.Number-min(home.Head.Number-first, lateBlocks))
	if err != nil {
		return err
	}
	fast.UnfilledSeconds = quote.CapWaitSeconds + quote.Confirmations*(home.Head.Time-since.Time)/max(home.Head.Number-since.Number, 1)
	fast.WaitSeconds = fast.UnfilledSeconds
	lots, err := c.lotsLike(ctx, order, quote.Lane, since.Number)
	if err != nil || len(lots) == 0 {
		return home.Named(err)
	}
	filledIn, from, err := c.fillsOf(ctx, lots)
	if err != nil {
		return c.Destination.Named(err)
	}
	var mu sync.Mutex
	var waits []uint64
	_, err = ethrpc.Each(ctx, home.RPC, len(lots), func(ctx context.Context, i int) (none struct{}, _ error) {
		sent, err := home.Header(ctx, lots[i].block)
		var filled ethrpc.Header
		if err == nil && filledIn[lots[i].id] != 0 {
			filled, err = c.Destination.Header(ctx, filledIn[lots[i].id])
		}
		mu.Lock()
		defer mu.Unlock()
		switch isDelivered := lots[i].last <= c.Inbox.Cursors[quote.Lane].Count; {
		case filled.Number != 0:
			fast.Offered, waits = fast.Offered+1, append(waits, filled.Time-min(filled.Time, sent.Time))
		case isDelivered && sent.Time >= from.Time: // One that is under way may yet be filled, and an older one's fill was not looked for.
			fast.Offered++
		}
		return none, err
	})
	// Fillers stop for a pause and for the caps, whatever they did before.
	if fast.Filled = len(waits); 2*fast.Filled > fast.Offered && !quote.Paused && quote.CapWaitSeconds == 0 {
		slices.Sort(waits)
		fast.WaitSeconds = waits[len(waits)/2]
	}
	return err
}

// lotsLike returns the latest lots of a lane that have a similar size, and offered no more than an order does.
func (c *conditions) lotsLike(ctx context.Context, order Order, lane int, since uint64) (lots []lateLot, _ error) {
	last := protocol.ChunkOf(max(c.Outbox.Outbox[lane].Count, 1))
	query := c.Source.ChunkFilter(bridge.QueueTopics, lane, last-min(last, 1), last)
	logs, err := c.Source.RPC.Logs(ctx, reading.Between(query, since, c.Source.Head.Number))
	if err != nil {
		return nil, err
	}
	runs, err := c.Source.ParseRuns(logs)
	for _, run := range runs {
		lot, isFast := run.Entries[0].Lot()
		if !isFast || run.Notes[0].Offer.FeeBps > order.FillFeeBps {
			continue
		}
		if len(lots) == 0 || lots[len(lots)-1].id != lot.ID { // A lot can lie in two chunks.
			lots = append(lots, lateLot{id: lot.ID, block: run.Block})
		}
		for _, entry := range run.Entries {
			lots[len(lots)-1].last, lots[len(lots)-1].sum = run.End.Count, lots[len(lots)-1].sum+entry.Amount
		}
	}
	lots = slices.DeleteFunc(lots, func(lot lateLot) bool { return lot.sum > likeWithin*order.Amount || order.Amount > likeWithin*lot.sum })
	return lots[max(len(lots)-judgedLots, 0):], err
}

// fillsOf returns the block in which each of some lots was filled, and the first block that it has searched.
func (c *conditions) fillsOf(ctx context.Context, lots []lateLot) (map[common.Hash]uint64, ethrpc.Header, error) {
	v, ids := c.Destination, make([]common.Hash, len(lots))
	for i, lot := range lots {
		ids[i] = lot.id
	}
	query := ethereum.FilterQuery{Addresses: v.Ends(), Topics: [][]common.Hash{{bridge.FilledTopic}, ids}}
	logs, blocks, err := reading.NewRangeReader(v.RPC, query).Read(ctx, 0, v.Head.Number)
	if err != nil {
		return nil, ethrpc.Header{}, err
	}
	filledIn := map[common.Hash]uint64{}
	for i := range logs {
		if fill, err := bridge.ParseFilled(&logs[i]); err == nil {
			filledIn[fill.Lot] = logs[i].BlockNumber
		}
	}
	from, err := v.Header(ctx, v.Head.Number+1-blocks)
	return filledIn, from, err
}
