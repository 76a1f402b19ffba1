package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

const (
	gwei       = params.GWei
	usualFee   = gwei
	usersGas   = 10_000_000
	minBumpPct = 10
)

// ledger is the truth about one chain. Services see it only through a node.
type ledger struct {
	w *world
	side
	protocol.End
	terms
	machine machine

	// history is every chain that has been canonical, oldest first.
	history []branch
	blocks  map[common.Hash]*block
	// peak is the greatest height ever reached. Confirmations count from it, even while a shorter branch is canonical.
	peak uint64
	pool []*transaction

	halted  bool
	baseFee int64
	minTip  int64 // what a service must offer to get into a block
}

type branch struct {
	tick   int
	blocks []*block
}

type block struct {
	chain.Header
	serial   int // in order of making
	state    *state.StateDB
	receipts []receipt
	books    books
	// Many services ask the same of each block. Blocks that share a state also share timeless.
	answers, timeless map[string][]byte
	status            *chain.Status
}

// transaction has a nonce only if a service signed it. People's transactions take whichever is next.
type transaction struct {
	hash        common.Hash
	from, to    common.Address
	data        []byte
	gas         uint64
	tip, feeCap int64
	signed      bool
	nonce       uint64
	sentAt      uint64 // the ledger's height, if a service signed it
}

type receipt struct {
	tx      *transaction
	gasUsed uint64
	err     error
	logs    []types.Log
}

func (l *ledger) chain() []*block { return l.history[len(l.history)-1].blocks }
func (l *ledger) head() *block    { return tip(l.chain()) }
func (l *ledger) other() *ledger  { return l.w.ledgers[1-l.side] }

func tip(blocks []*block) *block { return blocks[len(blocks)-1] }

// call returns a person's transaction.
func (l *ledger) call(from, to common.Address, data []byte) *transaction {
	return &transaction{hash: l.w.freshHash(), from: from, to: to, data: data, gas: usersGas, tip: usualFee}
}

func (l *ledger) submit(tx *transaction) { l.pool = append(l.pool, tx) }

// accept applies go-ethereum's rules for its pool.
func (l *ledger) accept(signed *types.Transaction) error {
	tx := &transaction{
		hash: signed.Hash(), from: must(types.Sender(types.LatestSignerForChainID(l.machine.config.ChainID), signed)),
		to: *signed.To(), data: signed.Data(), gas: signed.Gas(), signed: true, nonce: signed.Nonce(),
		tip: saturate(signed.GasTipCap()), feeCap: saturate(signed.GasFeeCap()),
	}
	l.w.oracle.sent(l, tx, signed.Size())
	if tx.nonce < l.head().state.GetNonce(tx.from) {
		return errors.New("nonce too low")
	}
	if i := l.rivalOf(tx); i >= 0 {
		old := l.pool[i]
		if old.hash == tx.hash {
			return errors.New("already known")
		}
		if tx.tip < old.tip+old.tip/100*minBumpPct || tx.feeCap < old.feeCap+old.feeCap/100*minBumpPct {
			l.w.reached("replacement refused")
			return errors.New("replacement transaction underpriced")
		}
		l.w.reached("transaction replaced")
		l.pool = slices.Delete(l.pool, i, i+1)
	}
	if l.rivalOf(&transaction{from: tx.from, signed: true, nonce: tx.nonce - 1}) >= 0 {
		l.w.reached("batches pipelined")
	}
	l.submit(tx)
	return nil
}

func saturate(wei *big.Int) int64 {
	const most = 1 << 62
	if wei.Cmp(big.NewInt(most)) > 0 {
		return most
	}
	return wei.Int64()
}

// rivalOf finds the pooled transaction with the same sender and nonce.
func (l *ledger) rivalOf(tx *transaction) int {
	return slices.IndexFunc(l.pool, func(t *transaction) bool {
		return t.signed && tx.signed && t.from == tx.from && t.nonce == tx.nonce
	})
}

// mine adds a block with all that the pool has ready.
func (l *ledger) mine() {
	l.publish(l.fill(l.chain(), uint64(l.w.now.Add(l.clockError).Unix()), 1), l.head().Number)
}

// reorg replaces the blocks after fork with that many others. Each orphaned transaction is lost, or pooled again.
func (l *ledger) reorg(fork uint64, replacements int, lose float64) {
	old := l.chain()
	orphans, blocks := old[fork+1:], slices.Clone(old[:fork+1])
	for _, orphan := range orphans {
		for _, r := range orphan.receipts {
			if !l.w.chance(lose) && l.rivalOf(r.tx) < 0 {
				l.submit(r.tx)
			}
		}
	}
	for _, orphan := range orphans[:replacements] {
		blocks = l.fill(blocks, orphan.Time, 0.5)
	}
	if tip(blocks).books.consumed != tip(old).books.consumed {
		l.w.reached("delivery moved by a reorg")
	}
	l.w.logf("%s: blocks %d to %d give way to %d others", l.side, fork+1, tip(old).Number, replacements)
	l.publish(blocks, fork)
}

func (l *ledger) publish(blocks []*block, fork uint64) {
	l.history = append(l.history, branch{l.w.ticks, blocks})
	l.peak = max(l.peak, l.head().Number)
	l.w.oracle.published(l, fork)
}

// fill builds a block from a share of the pool: highest tip first, and each account's nonces in order.
func (l *ledger) fill(on []*block, timestamp uint64, share float64) []*block {
	offered := slices.DeleteFunc(slices.Clone(l.pool), func(tx *transaction) bool {
		return (tx.signed && min(tx.tip, tx.feeCap-l.baseFee) < l.minTip) || !l.w.chance(share)
	})
	shuffle(l.w, offered)
	slices.SortStableFunc(offered, func(a, b *transaction) int { return int(min(max(b.tip-a.tip, -1), 1)) })

	b := l.build(tip(on), timestamp, offered)
	l.pool = slices.DeleteFunc(l.pool, func(tx *transaction) bool {
		if tx.signed {
			return tx.nonce < b.state.GetNonce(tx.from)
		}
		return slices.Contains(offered, tx)
	})
	return append(on, b)
}

func (l *ledger) build(parent *block, timestamp uint64, offered []*transaction) *block {
	b := &block{
		Header: chain.Header{
			Number: parent.Number + 1, Hash: l.w.freshHash(), Parent: parent.Hash,
			Time: max(timestamp, parent.Time+1), BaseFee: big.NewInt(l.baseFee),
		},
		serial: len(l.blocks), state: parent.state, answers: map[string][]byte{}, timeless: parent.timeless,
	}
	for waiting := slices.Clone(offered); ; {
		i := slices.IndexFunc(waiting, func(tx *transaction) bool { return !tx.signed || tx.nonce == b.state.GetNonce(tx.from) })
		if i < 0 {
			break
		}
		if len(b.receipts) == 0 {
			b.state, b.timeless = parent.state.Copy(), map[string][]byte{}
		}
		b.receipts = append(b.receipts, l.machine.apply(b.Header, b.state, waiting[i]))
		waiting = slices.Delete(waiting, i, i+1)
	}
	b.books = l.w.oracle.enter(l, parent.books, b)
	l.blocks[b.Hash] = b
	return b
}

// timelessCalls do not depend on the block's time.
var timelessCalls = [][]byte{vault.PackOutbox(), vault.PackBacking(), dollar.PackTotalSupply()}

// view runs a call that has no sender.
func (l *ledger) view(b *block, to common.Address, input []byte) ([]byte, error) {
	known, key := b.answers, string(to[:])+string(input)
	if slices.ContainsFunc(timelessCalls, func(call []byte) bool { return bytes.Equal(call, input) }) {
		known = b.timeless
	}
	if output, found := known[key]; found {
		return output, nil
	}
	output, err := l.machine.call(b.Header, b.state, ethereum.CallMsg{To: &to, Data: input})
	if err == nil {
		known[key] = output
	}
	return output, err
}

// read calls a contract at the head, given a binding's Pack and Unpack pair.
func read[T any](l *ledger, contract common.Address, input []byte, unpack func([]byte) (T, error)) T {
	return must(unpack(must(l.view(l.head(), contract, input))))
}

func (l *ledger) status() *chain.Status { return l.statusAt(l.head()) }

func (l *ledger) statusAt(b *block) *chain.Status {
	if b.status == nil {
		b.status = new(chain.Status(must(vault.UnpackStatus(must(l.view(b, l.Bridge, vault.PackStatus()))))))
	}
	return b.status
}

// finalBlock is the newest block that has a lane's confirmations at a height.
func (l *ledger) finalBlock(height uint64, lane int) *block {
	return l.chain()[height+1-min(l.depths[lane], height+1)]
}

func (w *world) freshHash() common.Hash {
	w.hashes++
	return crypto.Keccak256Hash(fmt.Append(nil, w.hashes))
}
