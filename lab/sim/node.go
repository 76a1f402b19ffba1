package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
)

// maxRequests is far more than catching up on a whole run takes.
const maxRequests = 5_000

var (
	errUnreachable = errors.New("connection refused")
	errNoState     = errors.New("historical state is not available")
)

// node is one service's view of a ledger. It passes through every branch that was ever canonical, in order.
type node struct {
	*ledger
	host *host
	seen int // index in the ledger's history

	// Traits, which last.
	lies         map[common.Hash]bool // the false answers that it has given, if it never repeats one
	neverRepeats bool
	garbled      bool   // at some time, so that its service may believe anything
	spareStates  uint64 // kept beyond the deepest lane's confirmations
	dropsOrphans bool
	maxCostGwei  uint64 // of one transaction, if not zero
	isMany       bool   // several nodes behind one name, so that a request may reach one that is behind
	hidesPool    bool   // Its counts of transactions leave out the mempool.

	// plannedOn and offered, which has the last transaction sent under each nonce, tell what a batch was planned on.
	plannedOn *block
	offered   map[uint64]*transaction
	// remembered are the nonces whose transactions the process has been told are in the pool, and has no cause to forget.
	remembered map[uint64]bool
	// intervals are the block times of the last heads that the process has planned on.
	intervals []uint64
	// refused is the last transaction sent, if it was underpriced.
	refused *transaction
	// unsimulatedAt is the block at which the service last tried to simulate a batch, and got no answer.
	unsimulatedAt *block
	// reassuredAt is how many blocks had been made when a simulated batch last succeeded.
	reassuredAt int

	replayedUntil int
	// It has had that many requests in one tick.
	requests, requestsAt int

	ailments
}

// ailments are what faults set, and the end of the faults clears.
type ailments struct {
	down      bool
	lag       int     // ticks
	tagLag    uint64  // blocks
	replays   bool    // a few branches a tick, not all at once
	jittery   bool    // it moves on between two requests of one step
	fails     float64 // the chance of each request
	omits     float64 // the chance of each log
	garbles   float64 // the chance of each answer
	badSender bool    // it loses transactions, or its replies to them
	hasSpare  bool    // its service has a healthy node as well, to which it must turn by itself
	fiction   []*block
}

// rotate makes a service turn to its other node, if it has one.
func (n *node) rotate() {
	if n.w.reached("source doubted"); n.hasSpare {
		n.w.reached("turned to another node")
		n.ailments = ailments{}
	}
}

var _ ethrpc.Client = (*node)(nil)

func (h *host) newNode(l *ledger) *node {
	w := h.w
	n := &node{
		ledger: l, host: h, offered: map[uint64]*transaction{}, remembered: map[uint64]bool{},
		spareStates:  pick[uint64](w, 0, 4, 96, 96, 1<<32),
		dropsOrphans: w.chance(0.3),
		maxCostGwei:  pick[uint64](w, 0, params.Ether/gwei, params.Ether/gwei/10),
	}
	if h.distance > 0 { // A state must outlive the requests that find its block.
		n.spareStates = max(n.spareStates, 96)
	}
	return n
}

// Parallel is never reached, because the link runs the tasks.
func (*node) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return bridgetest.InTurn(ctx, tasks...)
}

// look answers for the node's health and position, once for each request. The answer is stale by a round trip.
func (n *node) look() (blocks []*block, err error) {
	blocks, err = n.position()
	n.host.wait()
	return blocks, err
}

func (n *node) position() (blocks []*block, err error) {
	if n.requestsAt != n.w.ticks {
		n.requests, n.requestsAt = 0, n.w.ticks
	}
	if n.requests++; n.requests > maxRequests && !n.garbled {
		n.w.fail(runaway, "a service has made %d requests of its %s node in one second", n.requests, n.Side)
	}
	if n.down || n.requests > maxRequests || (n.fails > 0 && n.w.chance(n.fails)) {
		return nil, errUnreachable
	}
	if n.fiction != nil {
		return n.fiction, nil
	}
	steps := len(n.history)
	if n.replays {
		steps, n.replayedUntil = 3*(n.w.ticks-n.replayedUntil), n.w.ticks
	} else if n.jittery {
		steps = pick(n.w, 0, 0, 0, 1)
	}
	for ; steps > 0 && n.seen+1 < len(n.history) && n.history[n.seen+1].tick+n.lag <= n.w.ticks; steps-- {
		n.seen++
	}
	blocks = n.history[n.seen].blocks
	if n.isMany && n.jittery {
		blocks = n.history[max(n.seen-pick(n.w, 0, 0, 1, 4), 0)].blocks
	}
	if !isOn(n.chain(), tip(blocks)) {
		n.w.reached("node on an orphaned branch")
	}
	return blocks, nil
}

func isOn(blocks []*block, b *block) bool {
	return b.Number < uint64(len(blocks)) && blocks[b.Number] == b
}

func (n *node) find(hash common.Hash) (b *block, age uint64, err error) {
	blocks, err := n.look()
	if err != nil {
		return nil, 0, err
	}
	b = n.blocks[hash]
	if b == nil || (!isOn(blocks, b) && (n.dropsOrphans || b.serial > tip(blocks).serial)) {
		return nil, 0, ethrpc.ErrNotFound
	}
	return b, tip(blocks).Number - min(b.Number, tip(blocks).Number), nil
}

func (n *node) withState(hash common.Hash) (*block, error) {
	b, age, err := n.find(hash)
	if err == nil && age >= n.deepest+n.spareStates {
		n.w.reached("state pruned")
		return nil, errNoState
	}
	return b, err
}

func (n *node) Head(context.Context) (ethrpc.Header, error) {
	blocks, err := n.look()
	if err != nil {
		return ethrpc.Header{}, err
	}
	return tip(blocks).Header, nil
}

func (n *node) HeaderByHash(_ context.Context, hash common.Hash) (ethrpc.Header, error) {
	b, _, err := n.find(hash)
	if err != nil {
		return ethrpc.Header{}, err
	}
	return b.Header, nil
}

func (n *node) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	blocks, err := n.look()
	if err != nil {
		return ethrpc.Header{}, err
	}
	if number >= uint64(len(blocks)) {
		return ethrpc.Header{}, ethrpc.ErrNotFound
	}
	return blocks[number].Header, nil
}

// HeaderByTag reports the tag as it was when the node's branch was published, less its own lag.
func (n *node) HeaderByTag(context.Context, string) (ethrpc.Header, error) {
	blocks, err := n.look()
	if err != nil {
		return ethrpc.Header{}, err
	}
	if n.fiction != nil {
		return tip(blocks).Header, nil
	}
	seen := n.history[n.seen]
	number := seen.tagged - min(seen.tagged, n.tagLag)
	if number != n.tagged {
		n.w.reached("node's tag behind")
	}
	return seen.blocks[number].Header, nil
}

func (n *node) Logs(_ context.Context, query ethereum.FilterQuery) (logs []types.Log, err error) {
	blocks, err := n.blocksOf(query)
	for _, b := range blocks {
		for _, r := range b.receipts {
			for _, log := range r.Logs {
				if !bridgetest.Matches(query, log) {
					continue
				}
				if n.omits > 0 && n.w.chance(n.omits) {
					n.w.reached("log omitted")
					continue
				}
				logs = append(logs, log)
			}
		}
	}
	return logs, err
}

// blocksOf cuts a range short at the head without a word, as some nodes do.
func (n *node) blocksOf(query ethereum.FilterQuery) ([]*block, error) {
	if query.BlockHash != nil {
		b, _, err := n.find(*query.BlockHash)
		if err != nil {
			return nil, err
		}
		return []*block{b}, nil
	}
	from, to := query.FromBlock.Uint64(), query.ToBlock.Uint64()
	blocks, err := n.look()
	if err != nil || from >= uint64(len(blocks)) {
		return nil, err
	}
	return blocks[from : min(to, tip(blocks).Number)+1], nil
}

func (n *node) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	isBatch := call.From != common.Address{} && *call.To == n.Bridge
	b, err := n.withState(at)
	if err != nil {
		if isBatch {
			n.unsimulatedAt = n.blocks[at]
		}
		return nil, err
	}
	if call.From == (common.Address{}) && call.To != nil {
		return n.view(b, *call.To, call.Data)
	}
	output, err := n.evm.Call(b.Header, b.state, call)
	if err == nil && isBatch {
		n.reassuredAt = len(n.blocks)
	}
	return output, err
}

// EstimateGas reports about the least gas with which the call succeeds, as geth does.
func (n *node) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	if _, err := n.Call(ctx, call, at); err != nil {
		return 0, err
	}
	b := n.blocks[at]
	receipt := must.Get(n.evm.Try(b.Header, b.state, evmtest.Tx{From: call.From, To: *call.To, Data: call.Data, Value: cmp.Or(call.Value, common.Big0).Uint64()}))
	for call.Gas = receipt.PeakGas; ; {
		call.Gas = call.Gas * 64 / 63
		if _, err := n.evm.Call(b.Header, b.state, call); err == nil {
			return call.Gas + n.gasPerByte*uint64(len(call.Data)), nil
		}
	}
}

func (n *node) Nonce(_ context.Context, account common.Address, at common.Hash) (uint64, error) {
	b, err := n.withState(at)
	if err != nil {
		return 0, err
	}
	return b.state.GetNonce(account), nil
}

func (n *node) Balance(_ context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	b, err := n.withState(at)
	if err != nil {
		return nil, err
	}
	return b.state.GetBalance(account).ToBig(), nil
}

// Tips is no better than SuggestTip.
func (n *node) Tips(ctx context.Context, _ uint64) (ethrpc.Tips, error) {
	tip, err := n.SuggestTip(ctx)
	return ethrpc.EvenTips(tip), err
}

// SuggestTip usually knows nothing of congestion, so a sender has to find the price by itself.
func (n *node) SuggestTip(context.Context) (*big.Int, error) {
	_, err := n.look()
	if n.showsTips {
		return big.NewInt(max(usualFee, n.minTip)), err
	}
	return big.NewInt(usualFee), err
}

func (n *node) Send(ctx context.Context, signed *types.Transaction) error {
	if _, err := n.look(); err != nil {
		return err
	}
	fee := new(big.Int).Sub(signed.Cost(), signed.Value()) // go-ethereum caps this, and not the coin that a call carries.
	if limit := new(big.Int).SetUint64(n.maxCostGwei * gwei); n.maxCostGwei > 0 && fee.Cmp(limit) > 0 {
		n.w.reached("refused: over the fee cap")
		return fmt.Errorf("tx fee exceeds the configured cap (%.2f ether)", float64(n.maxCostGwei)/gwei)
	}
	tx := n.decode(signed)
	if n.host.isCarrier {
		tx.route = byCarrier
	}
	n.w.oracle.sent(n, tx, signed.Size(), groupOf(ctx))
	n.offered[tx.nonce], n.refused = tx, nil
	if len(tx.data) == 0 { // A sender forgets a call that it has tried to cancel.
		delete(n.remembered, tx.nonce)
	}
	if !n.badSender || n.w.chance(0.3) {
		err := n.accept(tx)
		if ethrpc.IsUnderpriced(err) {
			n.refused = tx
		} else if err == nil && len(tx.data) > 0 {
			n.remembered[tx.nonce] = true
		}
		return err
	}
	if n.w.chance(0.5) {
		n.w.reached("transaction swallowed")
		return nil
	}
	n.w.reached("reply to a send lost")
	n.w.oracle.noteLostReply(tx)
	_ = n.accept(tx)
	return errUnreachable
}

// unknownToSender stands in node.offered for a transaction of which the service knows only that it has that nonce.
var unknownToSender = new(transaction)

// PendingNonce lets a service go past the transactions that its last offer could not replace.
func (n *node) PendingNonce(_ context.Context, account common.Address) (uint64, error) {
	if _, err := n.look(); err != nil {
		return 0, err
	}
	nonce := n.head().state.GetNonce(account)
	for !n.hidesPool && n.rivalOf(&transaction{from: account, signed: true, nonce: nonce}) >= 0 {
		nonce++
	}
	if n.refused != nil && n.refused.from == account {
		for taken := n.refused.nonce; taken < nonce; taken++ {
			if !n.remembered[taken] {
				n.offered[taken] = unknownToSender
			}
		}
	}
	return nonce, nil
}

func (n *node) Receipt(_ context.Context, hash common.Hash) (ethrpc.Receipt, error) {
	blocks, err := n.look()
	if err != nil {
		return ethrpc.Receipt{}, err
	}
	for _, b := range slices.Backward(blocks) {
		for _, r := range b.receipts {
			if r.tx.hash == hash {
				return ethrpc.Receipt{Block: b.Number, BlockHash: b.Hash, Succeeded: r.Err == nil, GasUsed: r.GasUsed, From: r.tx.from}, nil
			}
		}
	}
	return ethrpc.Receipt{}, ethrpc.ErrNotFound
}
