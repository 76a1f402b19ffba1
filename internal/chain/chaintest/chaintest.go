// Package chaintest is a scripted ledger for testing the services step by step.
//
// It has an outbox and no EVM: a test says what each block holds and what the inbox shows.
// The real bytecode meets the same services in lab/sim and on the running network.
package chaintest

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// Deployment is where the scripted bridge pretends to be.
var Deployment = protocol.Deployment{
	Ashgrove: protocol.End{ChainID: 1, Bridge: common.Address{0xa}, Token: common.Address{0xa, 1}},
	Brindle:  protocol.End{ChainID: 2, Bridge: common.Address{0xb}, Token: common.Address{0xb, 1}},
}

// Start is the time of block 0. Each later block takes a second.
var Start = time.Unix(1_800_000_000, 0)

// Ledger implements chain.Ledger. Its exported fields may be changed between calls.
type Ledger struct {
	// Inbox and AccountNonce are what the next block will show.
	Inbox        chain.Status
	AccountNonce uint64
	// Down fails every request.
	Down error
	// StateKept is how many of the newest blocks can be called, as on a node that prunes.
	StateKept uint64
	// CrowdTip is every block's median tip, in wei.
	CrowdTip int64
	// Revert fails every trial of a transaction.
	Revert error
	// TamperLogs may change or refuse the answer to a query for logs.
	TamperLogs func(ethereum.FilterQuery, []types.Log) ([]types.Log, error)
	// Refuse may refuse a transaction. Those that it lets through are in Sent.
	Refuse   func(*types.Transaction) error
	Sent     []*types.Transaction
	Outcomes map[common.Hash]chain.Outcome

	route     protocol.Route
	rules     chain.Rules
	canonical []*block
	byHash    map[common.Hash]*block
}

type block struct {
	chain.Header
	outbox protocol.Checkpoint
	inbox  chain.Status
	nonce  uint64
	logs   []types.Log
}

// New returns the source ledger of a direction, with block 0 made and ample room under the caps.
func New(direction protocol.Direction, rules chain.Rules) *Ledger {
	l := &Ledger{
		route: Deployment.Route(direction), rules: rules, StateKept: 128,
		byHash: map[common.Hash]*block{}, Outcomes: map[common.Hash]chain.Outcome{},
	}
	l.Consume(Deployment.Route(direction.Reverse()).Origin())
	for lane := range l.Inbox.Outbox {
		l.Inbox.Outbox[lane].Value = new(big.Int)
		l.Inbox.Allowance.Room[lane] = uint64(protocol.DefaultBurstCap)
	}
	l.Mine()
	return l
}

// Bridge is this ledger's end.
func (l *Ledger) Bridge() chain.Bridge { return chain.Bridge{Ledger: l, End: l.route.Source} }

// Now is the time of the newest block.
func (l *Ledger) Now() time.Time { return time.Unix(int64(l.tip().Time), 0) }

// Outbox is the outbox at the end of a block.
func (l *Ledger) Outbox(number uint64) protocol.Checkpoint { return l.canonical[number].outbox }

// Consume sets the cursors that the next block will show.
func (l *Ledger) Consume(to protocol.Checkpoint) {
	for lane, position := range to {
		l.Inbox.Cursors[lane] = bindings.IInboxCursor{Count: position.Count, Hash: position.Hash, Value: new(big.Int)}
	}
}

// Mine adds a block with a transfer of each amount of dollars. No two transfers are ever alike.
func (l *Ledger) Mine(dollars ...protocol.Amount) chain.Header {
	number, serial := uint64(len(l.canonical)), uint64(len(l.byHash))
	b := &block{outbox: l.route.Origin(), inbox: l.Inbox, nonce: l.AccountNonce, Header: chain.Header{
		Number: number, Hash: crypto.Keccak256Hash(fmt.Append(nil, l.route.Direction, serial)),
		Time: uint64(Start.Unix()) + number, BaseFee: big.NewInt(1e9),
	}}
	if number > 0 {
		b.Parent, b.outbox = l.tip().Hash, l.tip().outbox
	}
	for _, amount := range dollars {
		entry := protocol.Entry{
			Kind: protocol.Deposit, Sender: common.Address{1}, Recipient: common.Address{2},
			Amount: amount * protocol.Unit, Detail: serial,
		}
		lane := protocol.LaneOf(entry.Amount)
		b.logs = append(b.logs, l.queuedLog(b.Header, lane, b.outbox[lane], entry))
		b.outbox[lane] = b.outbox[lane].Extend(entry)
	}
	l.canonical, l.byHash[b.Hash] = append(l.canonical, b), b
	return b.Header
}

// Idle adds empty blocks.
func (l *Ledger) Idle(blocks int) chain.Header {
	for range blocks {
		l.Mine()
	}
	return l.tip().Header
}

// Rewind orphans the newest blocks, and returns a function that makes them the chain again.
func (l *Ledger) Rewind(blocks int) (restore func()) {
	before := l.canonical
	l.canonical = slices.Clone(before[:len(before)-blocks])
	return func() { l.canonical = before }
}

func (l *Ledger) tip() *block { return l.canonical[len(l.canonical)-1] }

func (l *Ledger) queuedLog(in chain.Header, lane int, before protocol.Position, e protocol.Entry) types.Log {
	data, err := chain.Endpoint.GetABI().Events["Queued"].Inputs.NonIndexed().Pack(before.Count+1, uint8(e.Kind),
		e.Recipient, new(big.Int).SetUint64(uint64(e.Amount)), new(big.Int).SetUint64(e.Detail), before.Hash, common.Hash{})
	if err != nil {
		panic(err)
	}
	return types.Log{
		Address: l.route.Source.Bridge, Data: data, BlockNumber: in.Number, BlockHash: in.Hash,
		Topics: []common.Hash{chain.QueuedTopic, {31: byte(lane)}, common.BytesToHash(e.Sender[:])},
	}
}

func (l *Ledger) block(hash common.Hash) (*block, error) {
	if found := l.byHash[hash]; found != nil {
		return found, l.Down
	}
	return new(block), errors.Join(l.Down, chain.ErrNotFound)
}

// Head implements chain.Ledger.
func (l *Ledger) Head(context.Context) (chain.Header, error) { return l.tip().Header, l.Down }

// HeaderByHash implements chain.Ledger.
func (l *Ledger) HeaderByHash(_ context.Context, hash common.Hash) (chain.Header, error) {
	b, err := l.block(hash)
	return b.Header, err
}

// HeaderByNumber implements chain.Ledger.
func (l *Ledger) HeaderByNumber(_ context.Context, number uint64) (chain.Header, error) {
	if number > l.tip().Number {
		return chain.Header{}, chain.ErrNotFound
	}
	return l.canonical[number].Header, l.Down
}

// Logs implements chain.Ledger.
func (l *Ledger) Logs(_ context.Context, query ethereum.FilterQuery) (logs []types.Log, err error) {
	if query.BlockHash != nil {
		b, _ := l.block(*query.BlockHash)
		logs = slices.Clone(b.logs)
	} else {
		for _, b := range l.canonical {
			if query.FromBlock.Uint64() <= b.Number && b.Number <= query.ToBlock.Uint64() {
				logs = append(logs, b.logs...)
			}
		}
	}
	if len(query.Topics) > 1 {
		logs = slices.DeleteFunc(logs, func(log types.Log) bool { return !slices.Contains(query.Topics[1], log.Topics[1]) })
	}
	if l.TamperLogs != nil && l.Down == nil {
		return l.TamperLogs(query, logs)
	}
	return logs, l.Down
}

// Call implements chain.Ledger.
func (l *Ledger) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	b, err := l.block(at)
	if err != nil {
		return nil, err
	}
	if b.Number+l.StateKept <= l.tip().Number {
		return nil, errors.New("historical state is not available")
	}
	definition := chain.Endpoint.GetABI()
	method, err := definition.MethodById(call.Data)
	if err != nil {
		return nil, err
	}
	switch method.Name {
	case "depths":
		return method.Outputs.Pack([3]uint32{uint32(l.rules.Depths[0]), uint32(l.rules.Depths[1]), uint32(l.rules.Depths[2])})
	case "checkpointSize":
		return method.Outputs.Pack(uint32(l.rules.CheckpointSize))
	case "status":
		return method.Outputs.Pack(b.inbox)
	case "outbox":
		var lanes [protocol.Lanes]bindings.Tally
		for lane, position := range b.outbox {
			lanes[lane] = bindings.Tally{Count: position.Count, Hash: position.Hash, Value: new(big.Int)}
		}
		return method.Outputs.Pack(lanes)
	}
	return nil, l.Revert
}

// Nonce implements chain.Ledger.
func (l *Ledger) Nonce(_ context.Context, _ common.Address, at common.Hash) (uint64, error) {
	b, err := l.block(at)
	return b.nonce, err
}

// Balance implements chain.Ledger.
func (l *Ledger) Balance(context.Context, common.Address, common.Hash) (*big.Int, error) {
	return big.NewInt(1e18), l.Down
}

// SuggestTip implements chain.Ledger.
func (l *Ledger) SuggestTip(context.Context) (*big.Int, error) { return big.NewInt(1e9), l.Down }

// MedianTip implements chain.Ledger.
func (l *Ledger) MedianTip(context.Context, uint64) (*big.Int, error) {
	return big.NewInt(l.CrowdTip), l.Down
}

// Send implements chain.Ledger.
func (l *Ledger) Send(_ context.Context, tx *types.Transaction) error {
	err := l.Down
	if err == nil && l.Refuse != nil {
		err = l.Refuse(tx)
	}
	if err == nil {
		l.Sent = append(l.Sent, tx)
	}
	return err
}

// Outcome implements chain.Ledger.
func (l *Ledger) Outcome(_ context.Context, tx common.Hash) (chain.Outcome, error) {
	if outcome, found := l.Outcomes[tx]; found {
		return outcome, l.Down
	}
	return chain.Outcome{}, chain.ErrNotFound
}
