package sim

import (
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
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
	seen int // index in the ledger's history

	// Traits, which last.
	garbled      bool // at some time, so that its service may believe anything
	keepsStates  uint64
	dropsOrphans bool
	maxLogBlocks uint64
	isMany       bool // several nodes behind one name, so that a request may reach one that is behind

	replayedUntil int
	// It has had that many requests in one tick.
	requests, requestsAt int

	ailments
}

// ailments are what faults set, and the end of the faults clears.
type ailments struct {
	down      bool
	lag       int     // ticks
	replays   bool    // a few branches a tick, not all at once
	jittery   bool    // it moves on between two requests of one step
	fails     float64 // the chance of each request
	omits     float64 // the chance of each log
	garbles   float64 // the chance of each answer
	badSender bool    // it loses transactions, or its replies to them
	fiction   []*block
}

var _ chain.Ledger = (*node)(nil)

func (w *world) newNode(l *ledger) *node {
	return &node{
		ledger:       l,
		keepsStates:  pick(w, l.depths[2], l.depths[2]+4, 128, 128, 1<<32),
		dropsOrphans: w.chance(0.3),
		maxLogBlocks: pick[uint64](w, 5, 1<<32, 1<<32),
	}
}

// look answers for the node's health and position, once for each request.
func (n *node) look() (blocks []*block, err error) {
	if n.requestsAt != n.w.ticks {
		n.requests, n.requestsAt = 0, n.w.ticks
	}
	if n.requests++; n.requests > maxRequests && !n.garbled {
		n.w.fail(runaway, "a service has made %d requests of its %s node in one second", n.requests, n.side)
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
		return nil, 0, chain.ErrNotFound
	}
	return b, tip(blocks).Number - min(b.Number, tip(blocks).Number), nil
}

func (n *node) withState(hash common.Hash) (*block, error) {
	b, age, err := n.find(hash)
	if err == nil && age >= n.keepsStates {
		n.w.reached("state pruned")
		return nil, errNoState
	}
	return b, err
}

func (n *node) Head(context.Context) (chain.Header, error) {
	blocks, err := n.look()
	if err != nil {
		return chain.Header{}, err
	}
	return tip(blocks).Header, nil
}

func (n *node) HeaderByHash(_ context.Context, hash common.Hash) (chain.Header, error) {
	b, _, err := n.find(hash)
	if err != nil {
		return chain.Header{}, err
	}
	return b.Header, nil
}

func (n *node) HeaderByNumber(_ context.Context, number uint64) (chain.Header, error) {
	blocks, err := n.look()
	if err != nil {
		return chain.Header{}, err
	}
	if number >= uint64(len(blocks)) {
		return chain.Header{}, chain.ErrNotFound
	}
	return blocks[number].Header, nil
}

func (n *node) Logs(_ context.Context, query ethereum.FilterQuery) (logs []types.Log, err error) {
	blocks, err := n.blocksOf(query)
	for _, b := range blocks {
		for _, r := range b.receipts {
			for _, log := range r.logs {
				if !chaintest.Matches(query, log) {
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
	if to-from >= n.maxLogBlocks {
		return nil, errors.New("the range is too long")
	}
	blocks, err := n.look()
	if err != nil || from >= uint64(len(blocks)) {
		return nil, err
	}
	return blocks[from : min(to, tip(blocks).Number)+1], nil
}

func (n *node) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	b, err := n.withState(at)
	if err != nil {
		return nil, err
	}
	if call.From == (common.Address{}) {
		return n.view(b, *call.To, call.Data)
	}
	return n.machine.call(b.Header, b.state, call)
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

// MedianTip is no better than SuggestTip.
func (n *node) MedianTip(ctx context.Context, _ uint64) (*big.Int, error) { return n.SuggestTip(ctx) }

// SuggestTip knows nothing of congestion, so a sender has to find the price by itself.
func (n *node) SuggestTip(context.Context) (*big.Int, error) {
	_, err := n.look()
	return big.NewInt(usualFee), err
}

func (n *node) Send(_ context.Context, tx *types.Transaction) error {
	if _, err := n.look(); err != nil {
		return err
	}
	if !n.badSender || n.w.chance(0.3) {
		return n.accept(tx)
	}
	if n.w.chance(0.5) {
		n.w.reached("transaction swallowed")
		return nil
	}
	n.w.reached("reply to a send lost")
	_ = n.accept(tx)
	return errUnreachable
}

func (n *node) Outcome(_ context.Context, hash common.Hash) (chain.Outcome, error) {
	blocks, err := n.look()
	if err != nil {
		return chain.Outcome{}, err
	}
	for _, b := range slices.Backward(blocks) {
		for _, r := range b.receipts {
			if r.tx.hash == hash {
				return chain.Outcome{Block: b.Number, BlockHash: b.Hash, Succeeded: r.err == nil, GasUsed: r.gasUsed}, nil
			}
		}
	}
	return chain.Outcome{}, chain.ErrNotFound
}
