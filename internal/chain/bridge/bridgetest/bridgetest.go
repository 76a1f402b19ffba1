// Package bridgetest is a scripted ledger for testing the services step by step.
//
// It has an outbox and no EVM: a test says what each block holds and what the inbox shows.
// The real bytecode meets the same services in lab/sim and on the running network.
package bridgetest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// Deployment is where the scripted bridge pretends to be.
var Deployment = protocol.Deployment{Ashgrove: endAt(1, 0xa), Brindle: endAt(2, 0xb)}

// SlotAddress is where Brindle's Slot pretends to be.
var SlotAddress = common.Address{0xb, 6}

func endAt(chainID uint64, prefix byte) protocol.End {
	return protocol.End{
		ChainID: chainID, Bridge: common.Address{prefix}, Token: common.Address{prefix, 1}, Inbox: common.Address{prefix, 2},
		Custodian: common.Address{prefix, 3}, Reader: common.Address{prefix, 4}, Sponsor: common.Address{prefix, 5},
	}
}

// Start is the time of block 0. Each later block takes a second.
var Start = time.Unix(1_800_000_000, 0)

// FakeChain implements ethrpc.Client. Its exported fields may be changed between calls.
type FakeChain struct {
	// Idled is how long it has made no blocks in all. Otherwise they are a second apart.
	Idled time.Duration
	// Status and AccountNonce are what the next block will show. Mining adds to the Status's outbox.
	Status       bridge.Status
	AccountNonce uint64
	// Batched makes Mine log transfers as depositMany does, up to a chunk at a time.
	Batched bool
	// Individuals gives each transfer a recipient of its own.
	Individuals bool
	// NextShortAt, Turn and Holder are the Slot's answers, and MintRoom is the token's, at every block.
	NextShortAt uint64
	Turn        uint64
	Holder      common.Address
	MintRoom    uint64
	// MintGas is what each mint costs the custodian. If it is zero, no call of the custodian can be simulated.
	MintGas uint64
	// Down fails every request.
	Down error
	// StateKept is how many of the newest blocks can be called, as on a node that prunes.
	StateKept uint64
	// MarketTip is every block's median tip, in wei.
	MarketTip int64
	// Revert, if set, is the error of every simulated transaction.
	Revert error
	// TamperLogs may change or refuse the answer to a query for logs.
	TamperLogs func(ethereum.FilterQuery, []types.Log) ([]types.Log, error)
	// Refuse may refuse a transaction. Those that it lets through are in Sent.
	Refuse   func(*types.Transaction) error
	Sent     []*types.Transaction
	Receipts map[common.Hash]ethrpc.Receipt

	route     protocol.Leg
	canonical []*block
	byHash    map[common.Hash]*block
}

type block struct {
	ethrpc.Header
	status bridge.Status
	nonce  uint64
	logs   []types.Log
}

// New returns the source ledger of a direction, with block 0 made and ample room under the caps.
func New(direction protocol.Direction, confirmations [protocol.Lanes]uint32) *FakeChain {
	l := &FakeChain{
		route: Deployment.Leg(direction), StateKept: 128, MintRoom: math.MaxUint64,
		byHash: map[common.Hash]*block{}, Receipts: map[common.Hash]ethrpc.Receipt{},
	}
	defaults := bridge.DefaultSettings(direction.Source())
	l.Status.IReaderStatus = bindings.IReaderStatus{
		Phase: uint8(bridge.Open), Terms: bindings.Terms{Minimum: big.NewInt(int64(defaults.Minimum))},
		Confirmations:  bindings.IOutboxConfirmations{Current: confirmations, Previous: confirmations},
		CheckpointSize: defaults.CheckpointSize,
		Contracts:      bindings.IReaderContracts{Endpoint: l.route.Source.Bridge, Custodian: l.route.Source.Custodian},
		Allowance:      bindings.IInboxAllowance{Limits: bridge.PackCaps(defaults.Caps)},
	}
	if defaults.OneDeliveryPerBlock {
		l.Status.Contracts.Slot = SlotAddress
	}
	l.Consume(Deployment.Leg(direction.Reverse()).Origin())
	for lane, origin := range l.route.Origin() {
		l.Status.Outbox[lane] = bindings.Tally{Hash: origin.Hash, Value: new(big.Int)}
		l.Status.LaneLimits[lane] = big.NewInt(int64(defaults.LaneLimits[lane]))
		l.Status.Allowance.DailyRoom[lane], l.Status.Allowance.BurstRoom[lane] = uint64(defaults.Caps.Daily), uint64(defaults.Caps.Burst)
	}
	l.Mine()
	return l
}

// Bridge is this ledger's end.
func (l *FakeChain) Bridge() bridge.Bridge { return bridge.Bridge{RPC: l, End: l.route.Source} }

// Now is the time of the newest block.
func (l *FakeChain) Now() time.Time { return time.Unix(int64(l.tip().Time), 0) }

// Outbox is the outbox at the end of a block.
func (l *FakeChain) Outbox(number uint64) protocol.Checkpoint {
	return l.canonical[number].status.Sent()
}

// Consume sets the cursors that the next block will show.
func (l *FakeChain) Consume(to protocol.Checkpoint) {
	for lane, position := range to {
		l.Status.Cursors[lane] = bindings.Tally{Count: position.Count, Hash: position.Hash, Value: new(big.Int)}
	}
}

// Mine adds a block with a transfer of each amount of dollars. No two transfers are ever alike.
// Each transfer has a log of its own, unless Batched is set.
func (l *FakeChain) Mine(dollars ...protocol.Amount) ethrpc.Header {
	number, serial := uint64(len(l.canonical)), uint64(len(l.byHash))
	b := &block{status: l.Status, nonce: l.AccountNonce, Header: ethrpc.Header{
		Number: number, Hash: crypto.Keccak256Hash(fmt.Append(nil, l.route.Direction, serial)),
		Time: uint64(Start.Add(l.Idled).Unix()) + number, BaseFee: big.NewInt(1e9),
	}}
	if number > 0 {
		b.Parent, b.status.Outbox = l.tip().Hash, l.tip().status.Outbox
	}
	for len(dollars) > 0 {
		lane := protocol.DefaultLaneLimits.LaneOf(dollars[0] * protocol.Unit)
		before, entries := b.status.Outbox[lane], []protocol.Entry(nil)
		end, value := bridge.TallyOf(before).Position, int64(0)
		for more := true; more; {
			entry := protocol.Entry{
				Kind: protocol.Deposit, Sender: common.Address{1}, Recipient: common.Address{2},
				Amount: dollars[0] * protocol.Unit, Detail: 1<<39 + serial, // The deadline is far away.
			}
			if l.Individuals {
				entry.Recipient = common.BytesToAddress(end.Hash[:])
			}
			entries, dollars = append(entries, entry), dollars[1:]
			end, value = end.Extend(entry), value+int64(entry.Amount)
			more = l.Batched && len(dollars) > 0 && end.Count%protocol.ChunkSize != 0 &&
				protocol.DefaultLaneLimits.LaneOf(dollars[0]*protocol.Unit) == lane
		}
		b.logs = append(b.logs, l.queuedLog(b.Header, lane, before, entries))
		b.status.Outbox[lane] = bindings.Tally{
			Count: end.Count, Hash: end.Hash, Value: new(big.Int).Add(before.Value, big.NewInt(value)), BlockNumber: number,
		}
	}
	l.canonical, l.byHash[b.Hash] = append(l.canonical, b), b
	return b.Header
}

// Idle adds empty blocks.
func (l *FakeChain) Idle(blocks int) ethrpc.Header {
	for range blocks {
		l.Mine()
	}
	return l.tip().Header
}

// Rewind orphans the newest blocks, and returns a function that makes them the chain again.
func (l *FakeChain) Rewind(blocks int) (restore func()) {
	before := l.canonical
	l.canonical = slices.Clone(before[:len(before)-blocks])
	return func() { l.canonical = before }
}

func (l *FakeChain) tip() *block { return l.canonical[len(l.canonical)-1] }

// QueuedData returns the data of the Queued log of some entries that share a header, and have no references.
func QueuedData(before bindings.Tally, entries []protocol.Entry) []byte {
	segment := protocol.AppendSegments(nil, entries, nil)
	data, err := queuedData.Pack(before, [protocol.SegmentHeadSize]byte(segment), segment[protocol.SegmentHeadSize:])
	if err != nil {
		panic(err)
	}
	return data
}

var queuedData = bridge.Endpoint.GetABI().Events["Queued"].Inputs.NonIndexed()

func (l *FakeChain) queuedLog(in ethrpc.Header, lane int, before bindings.Tally, entries []protocol.Entry) types.Log {
	chunk := common.BigToHash(new(big.Int).SetUint64(protocol.ChunkOf(before.Count + 1)))
	return types.Log{
		Address: l.route.Source.Bridge, Data: QueuedData(before, entries), BlockNumber: in.Number, BlockHash: in.Hash,
		Topics: []common.Hash{bridge.QueuedTopic, {31: byte(lane)}, chunk, {12: 1}},
	}
}

// Parallel implements ethrpc.Client.
func (*FakeChain) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return InTurn(ctx, tasks...)
}

func (l *FakeChain) block(hash common.Hash) (*block, error) {
	if found := l.byHash[hash]; found != nil {
		return found, l.Down
	}
	return new(block), errors.Join(l.Down, ethrpc.ErrNotFound)
}

// Head implements ethrpc.Client.
func (l *FakeChain) Head(context.Context) (ethrpc.Header, error) { return l.tip().Header, l.Down }

// HeaderByHash implements ethrpc.Client.
func (l *FakeChain) HeaderByHash(_ context.Context, hash common.Hash) (ethrpc.Header, error) {
	b, err := l.block(hash)
	return b.Header, err
}

// HeaderByNumber implements ethrpc.Client.
func (l *FakeChain) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	if number > l.tip().Number {
		return ethrpc.Header{}, ethrpc.ErrNotFound
	}
	return l.canonical[number].Header, l.Down
}

// Logs implements ethrpc.Client.
func (l *FakeChain) Logs(_ context.Context, query ethereum.FilterQuery) (logs []types.Log, err error) {
	var blocks []*block
	if query.BlockHash != nil {
		b, _ := l.block(*query.BlockHash)
		blocks = []*block{b}
	} else {
		end := min(query.ToBlock.Uint64()+1, uint64(len(l.canonical)))
		blocks = l.canonical[min(query.FromBlock.Uint64(), end):end]
	}
	for _, b := range blocks {
		for _, log := range b.logs {
			if len(query.Addresses) == 0 || Matches(query, log) {
				logs = append(logs, log)
			}
		}
	}
	if l.TamperLogs != nil && l.Down == nil {
		return l.TamperLogs(query, logs)
	}
	return logs, l.Down
}

// Call implements ethrpc.Client.
func (l *FakeChain) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	b, err := l.block(at)
	if err != nil {
		return nil, err
	}
	if b.Number+l.StateKept <= l.tip().Number {
		return nil, errors.New("historical state is not available")
	}
	if call.To == nil {
		return l.answerBundle(call.Data)
	}
	if selector := [4]byte(call.Data); selector == [4]byte(bridge.Minter.PackLatestDeadline()) || selector == [4]byte(bridge.PackClaimRoom(0, bridge.Attestation{})) {
		return nil, errors.New("execution reverted") // Its ends know only the room that the status gives.
	}
	definition := bridge.Endpoint.GetABI()
	switch *call.To {
	case l.route.Source.Inbox:
		definition = bridge.Inbox.GetABI()
	case l.route.Source.Reader:
		definition = bridge.Reader.GetABI()
	case SlotAddress:
		definition = bridge.Slot.GetABI()
	case Deployment.Brindle.Custodian:
		definition = bridge.Mint.GetABI()
	case Deployment.Ashgrove.Custodian:
		definition = bridge.Escrow.GetABI()
	case Deployment.Brindle.Bridge:
		definition = bridge.Minter.GetABI()
	}
	method, err := definition.MethodById(call.Data)
	if err != nil {
		return nil, err
	}
	switch method.Name {
	case "status":
		return method.Outputs.Pack(b.status)
	case "statusAndBooks":
		zero := common.Big0
		return method.Outputs.Pack(b.status, bindings.IReaderBooks{
			Held: zero, Booked: zero, Owed: zero, Ratio: bindings.IEscrowRatio{Assets: zero, Claims: zero}, MintRoom: new(big.Int).SetUint64(l.MintRoom),
		})
	case "voids", "refused":
		return make([]byte, common.HashLength), nil
	case "nextShortAt":
		return method.Outputs.Pack(l.NextShortAt)
	case "holderAt":
		return method.Outputs.Pack(l.Holder)
	case "nextReserveAt":
		return method.Outputs.Pack(l.Turn)
	case "coordinators":
		return method.Outputs.Pack([]common.Address{})
	case "mintMany", "payRows":
		if l.MintGas == 0 {
			return nil, cmp.Or(l.Revert, errors.ErrUnsupported)
		}
		return method.Outputs.Pack(map[string]any{"mintMany": common.Big0, "payRows": []*big.Int{}}[method.Name])
	case "payoutRules":
		return method.Outputs.Pack(bindings.IEscrowPayoutRules{Gas: protocol.DefaultPayoutGas, Probe: true})
	}
	return nil, l.Revert
}

// EstimateGas implements ethrpc.Client.
func (l *FakeChain) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	_, err := l.Call(ctx, call, at)
	if *call.To == Deployment.Brindle.Custodian {
		return uint64(len(call.Data)-100) / protocol.PaymentSize * l.MintGas, err
	}
	return 50_000, err
}

// FeeCap returns a Refuse that limits gas times the max fee per gas, in the words of geth's --rpc.txfeecap.
func FeeCap(ether float64) func(*types.Transaction) error {
	return func(tx *types.Transaction) error {
		if cost, _ := new(big.Rat).SetFrac(tx.Cost(), big.NewInt(1e18)).Float64(); cost > ether {
			return Refusal(fmt.Sprintf("tx fee (%.2f ether) exceeds the configured cap (%.2f ether)", cost, ether))
		}
		return nil
	}
}

// Refusal is a node's JSON-RPC error.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// ErrorCode implements rpc.Error.
func (Refusal) ErrorCode() int { return -32000 }

// Nonce implements ethrpc.Client.
func (l *FakeChain) Nonce(_ context.Context, _ common.Address, at common.Hash) (uint64, error) {
	b, err := l.block(at)
	return b.nonce, err
}

// Balance implements ethrpc.Client.
func (l *FakeChain) Balance(context.Context, common.Address, common.Hash) (*big.Int, error) {
	return big.NewInt(1e18), l.Down
}

// SuggestTip implements ethrpc.Client.
func (l *FakeChain) SuggestTip(context.Context) (*big.Int, error) { return big.NewInt(1e9), l.Down }

// Tips implements ethrpc.Client.
func (l *FakeChain) Tips(context.Context, uint64) (ethrpc.Tips, error) {
	return ethrpc.EvenTips(big.NewInt(l.MarketTip)), l.Down
}

// Send implements ethrpc.Client.
func (l *FakeChain) Send(_ context.Context, tx *types.Transaction) error {
	err := l.Down
	if err == nil && l.Refuse != nil {
		err = l.Refuse(tx)
	}
	if err == nil {
		l.Sent = append(l.Sent, tx)
	}
	return err
}

// Receipt implements ethrpc.Client.
func (l *FakeChain) Receipt(_ context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	if outcome, found := l.Receipts[tx]; found {
		return outcome, l.Down
	}
	return ethrpc.Receipt{}, ethrpc.ErrNotFound
}

// HeaderByTag implements ethrpc.Client. A scripted chain has no finality tags.
func (l *FakeChain) HeaderByTag(ctx context.Context, tag string) (ethrpc.Header, error) {
	if tag == "latest" {
		return l.Head(ctx)
	}
	return ethrpc.Header{}, ethrpc.ErrNotFound
}
