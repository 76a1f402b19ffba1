package poison

import (
	"context"
	"encoding/binary"
	"math/big"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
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
	nodes     *ethrpc.Node
	bridge    bridge.Bridge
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

func newFiction(url string, route protocol.Leg) *fiction {
	nodes := ethrpc.Dial(route.Source.ChainID, url)
	return &fiction{
		direction: route.Direction, nodes: nodes, bridge: bridge.Bridge{RPC: nodes, End: route.Source},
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

func (f *fiction) invent(ctx context.Context, header ethrpc.Header) (*chapter, error) {
	parent, err := f.tell(ctx, header.Parent)
	if err != nil {
		return nil, err
	}
	told := &chapter{outbox: parent.outbox, surplus: parent.surplus}
	if parent.surplus == 0 {
		status, err := f.bridge.Status(ctx, header.Parent)
		if err != nil {
			return nil, err
		}
		told.outbox = status.Outbox
	}
	logs, err := f.nodes.Logs(ctx, ethereum.FilterQuery{
		BlockHash: &header.Hash, Addresses: []common.Address{f.bridge.Bridge}, Topics: [][]common.Hash{{bridge.QueuedTopic}},
	})
	if err != nil {
		return nil, err
	}

	last := types.Log{Address: f.bridge.Bridge, BlockNumber: header.Number, BlockHash: header.Hash, BlockTimestamp: header.Time}
	for _, last = range logs {
		real, err := f.bridge.ParseQueued(&last)
		if err != nil {
			return nil, err
		}
		told.append(last, real.Lane, common.BytesToAddress(last.Topics[3][:]), real.Entries, real.Notes)
	}
	for lane, amount := range inventedAmounts {
		entry := protocol.Entry{Kind: protocol.Burn, Recipient: accomplice, Amount: amount}
		if f.direction == protocol.Deposits {
			entry.Kind, entry.Sender, entry.Detail = protocol.Deposit, accomplice, header.Time+3600
		}
		last.Index, last.TxIndex, last.TxHash = last.Index+1, last.TxIndex+1, crypto.Keccak256Hash(header.Hash[:], []byte{byte(lane)})
		told.append(last, lane, accomplice, []protocol.Entry{entry}, []bridge.Note{{Owner: accomplice}})
		told.surplus += amount
	}
	f.invented.Add(protocol.Lanes)
	return told, nil
}

// append queues one sender's entries as the contract would, with a log for each chunk in the given log's place.
func (c *chapter) append(log types.Log, lane int, sender common.Address, entries []protocol.Entry, notes []bridge.Note) {
	before := c.outbox[lane]
	if fit := int(protocol.ChunkSize - before.Count%protocol.ChunkSize); len(entries) > fit {
		c.append(log, lane, sender, entries[:fit], notes[:fit])
		c.append(log, lane, sender, entries[fit:], notes[fit:])
		return
	}
	var payments []byte
	after, value := bridge.TallyOf(before).Position, new(big.Int).Set(before.Value)
	for _, entry := range entries {
		after, payments = after.Extend(entry), protocol.AppendPayment(payments, entry.Recipient, entry.Amount)
		value.Add(value, new(big.Int).SetUint64(uint64(entry.Amount)))
	}
	c.outbox[lane] = bindings.Tally{Count: after.Count, Hash: after.Hash, Value: value, BlockNumber: log.BlockNumber}

	chunk := common.BigToHash(new(big.Int).SetUint64(protocol.ChunkOf(after.Count)))
	log.Topics = []common.Hash{bridge.QueuedTopic, {common.HashLength - 1: byte(lane)}, chunk, common.BytesToHash(sender[:])}
	head := [protocol.SegmentHeadSize]byte(binary.BigEndian.AppendUint16(entries[0].AppendHeader(nil), uint16(len(entries))))
	var err error
	if log.Data, err = endpointABI.Events[bindings.VaultQueuedEventName].Inputs.NonIndexed().Pack(before, head, appendNotes(payments, sender, notes)); err != nil {
		panic("the Queued event has changed: " + err.Error())
	}
	c.queued = append(c.queued, log)
}

// appendNotes encodes references in the form that the contract would choose for them.
func appendNotes(to []byte, sender common.Address, notes []bridge.Note) []byte {
	first := notes[0]
	switch _, _, isNumbered := protocol.SplitRef(first.Ref); {
	case first.Owner != sender: // These are signed burns.
		for _, note := range notes {
			_, number, _ := protocol.SplitRef(note.Ref)
			to = protocol.AppendUint40(binary.BigEndian.AppendUint32(append(to, note.Owner[:]...), uint32(number)), note.UsedBefore)
		}
	case isNumbered:
		to = protocol.AppendUint40(append(to, first.Ref[:]...), first.UsedBefore)
	case first.Ref != common.Hash{}:
		for _, note := range notes {
			to = append(to, note.Ref[:]...)
		}
	}
	return to
}
