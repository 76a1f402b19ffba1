package poison

import (
	"context"
	"math/big"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

var (
	accomplice = common.Address{0x90, 0x15}
	// inventedAmounts has one for each lane.
	inventedAmounts = [protocol.Lanes]protocol.Amount{999 * protocol.Unit, 1_001 * protocol.Unit, 25_001 * protocol.Unit}
)

// fiction is the ledger as the proxy tells it. It is worked out block by block, by hash, so it follows reorgs.
type fiction struct {
	direction protocol.Direction
	nodes     *chain.Nodes
	bridge    chain.Bridge
	invented  atomic.Int64

	mu sync.Mutex
	// lastTrue is the node's height when it first answered. Readers may have seen every block up to it.
	lastTrue *uint64
	chapters map[common.Hash]*chapter
}

// chapter is one block of the fiction.
type chapter struct {
	outbox [protocol.Lanes]bindings.Tally
	// surplus is the value of all inventions so far. It is zero, and the rest unset, for a block told truly.
	surplus protocol.Amount
	queued  []types.Log
}

func newFiction(url string, route protocol.Route) *fiction {
	nodes := chain.Dial(route.Source.ChainID, url)
	return &fiction{
		direction: route.Direction, nodes: nodes, bridge: chain.Bridge{Ledger: nodes, End: route.Source},
		chapters: map[common.Hash]*chapter{},
	}
}

func (f *fiction) chapter(ctx context.Context, hash common.Hash) (*chapter, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lastTrue == nil {
		head, err := f.nodes.Head(ctx)
		if err != nil {
			return nil, err
		}
		f.lastTrue = &head.Number
	}
	return f.tell(ctx, hash)
}

func (f *fiction) tell(ctx context.Context, hash common.Hash) (*chapter, error) {
	if told := f.chapters[hash]; told != nil {
		return told, nil
	}
	header, err := f.nodes.HeaderByHash(ctx, hash)
	if err != nil {
		return nil, err
	}
	told := &chapter{}
	if header.Number > *f.lastTrue {
		if told, err = f.invent(ctx, header); err != nil {
			return nil, err
		}
	}
	f.chapters[hash] = told
	return told, nil
}

func (f *fiction) invent(ctx context.Context, header chain.Header) (*chapter, error) {
	parent, err := f.tell(ctx, header.Parent)
	if err != nil {
		return nil, err
	}
	told := &chapter{outbox: parent.outbox, surplus: parent.surplus}
	if parent.surplus == 0 {
		told.outbox, err = chain.View(ctx, f.nodes, f.bridge.Bridge, header.Parent, chain.Endpoint.PackOutbox(), chain.Endpoint.UnpackOutbox)
		if err != nil {
			return nil, err
		}
	}
	query := f.bridge.QueuedFilter()
	query.BlockHash = &header.Hash
	logs, err := f.nodes.Logs(ctx, query)
	if err != nil {
		return nil, err
	}

	last := types.Log{Address: f.bridge.Bridge, BlockNumber: header.Number, BlockHash: header.Hash, BlockTimestamp: header.Time}
	for _, last = range logs {
		real, err := f.bridge.ParseQueued(&last)
		if err != nil {
			return nil, err
		}
		told.append(last, real.Lane, real.Entry, real.Ref)
	}
	for lane, amount := range inventedAmounts {
		entry := protocol.Entry{Kind: protocol.Burn, Sender: accomplice, Recipient: accomplice, Amount: amount}
		if f.direction == protocol.Deposits {
			entry.Kind, entry.Detail = protocol.Deposit, header.Time+3600
		}
		last.Index, last.TxIndex, last.TxHash = last.Index+1, last.TxIndex+1, crypto.Keccak256Hash(header.Hash[:], []byte{byte(lane)})
		told.append(last, lane, entry, common.Hash{})
		told.surplus += amount
	}
	f.invented.Add(protocol.Lanes)
	return told, nil
}

// append queues an entry as the contract would, and logs that in the given place.
func (c *chapter) append(log types.Log, lane int, entry protocol.Entry, ref common.Hash) {
	tally, amount := c.outbox[lane], new(big.Int).SetUint64(uint64(entry.Amount))
	after := protocol.Position{Count: tally.Count, Hash: tally.Hash}.Extend(entry)
	c.outbox[lane] = bindings.Tally{Count: after.Count, Hash: after.Hash, Value: new(big.Int).Add(tally.Value, amount)}

	log.Topics = []common.Hash{chain.QueuedTopic, {common.HashLength - 1: byte(lane)}, common.BytesToHash(entry.Sender[:])}
	var err error
	log.Data, err = endpointABI.Events[bindings.VaultQueuedEventName].Inputs.NonIndexed().Pack(
		after.Count, uint8(entry.Kind), entry.Recipient, amount, new(big.Int).SetUint64(entry.Detail), tally.Hash, ref)
	if err != nil {
		panic("the Queued event has changed: " + err.Error())
	}
	c.queued = append(c.queued, log)
}
