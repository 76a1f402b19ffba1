package fillersim

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// ledger is the truth about one chain.
type ledger struct {
	w     *world
	side  protocol.Side
	chain *evmtest.Chain

	queued []evmtest.Tx // for the next block
	// pool has every transaction that a filler has sent, by sender and nonce. One that was replaced or orphaned can still run.
	pool   map[slot][]evmtest.Tx
	signed map[common.Hash]*types.Transaction
	// uptake is the chance that a block takes a filler's next transaction, and favoursOld that it takes the first version.
	uptake     float64
	favoursOld bool
	// losesReplies is the chance that a node takes a transaction and reports a failure.
	losesReplies float64

	answers map[question]answer
	events  map[common.Hash][]bridge.Run // the Queued logs of each block
}

type slot struct {
	from  common.Address
	nonce uint64
}

func (w *world) newLedger(side protocol.Side) *ledger {
	return &ledger{
		w: w, side: side, chain: w.bridge.Source(side.Outbound()).Chain, uptake: 1,
		pool: map[slot][]evmtest.Tx{}, signed: map[common.Hash]*types.Transaction{}, answers: map[question]answer{}, events: map[common.Hash][]bridge.Run{},
	}
}

func (l *ledger) end() bridge.Bridge {
	return bridge.Bridge{RPC: l.newNode(), End: l.w.bridge.Deployment.End(l.side)}
}

func (l *ledger) status() bridge.Status {
	return must.Get(l.end().Status(l.w.t.Context(), l.chain.Tip().Hash))
}

func (l *ledger) call(from, to common.Address, data []byte) evmtest.Tx {
	return evmtest.Tx{From: from, To: to, Data: data, Hash: crypto.Keccak256Hash(fmt.Append(nil, l.w.random.Uint64()))}
}

func (l *ledger) submit(from, to common.Address, data []byte) {
	l.queued = append(l.queued, l.call(from, to, data))
}

func (l *ledger) accept(tx *types.Transaction) {
	if l.signed[tx.Hash()] == nil {
		from := must.Get(types.Sender(types.LatestSigner(l.chain.Rules), tx))
		at := slot{from, tx.Nonce()}
		l.signed[tx.Hash()], l.pool[at] = tx, append(l.pool[at], evmtest.Tx{From: from, To: *tx.To(), Data: tx.Data(), Gas: tx.Gas(), Hash: tx.Hash()})
		l.w.judgeSigning(from, tx)
	}
}

// mix puts some of the fillers' transactions among others, in the order of their nonces, which it moves on.
func (l *ledger) mix(others []evmtest.Tx, nonces map[common.Address]uint64) []evmtest.Tx {
	txs := slices.Clone(others)
	for _, i := range l.w.random.Perm(len(fillerKeys)) {
		from, place := fillerKeys[i].Address(), 0
		for versions := l.pool[slot{from, nonces[from]}]; len(versions) > 0 && l.w.chance(l.uptake); versions = l.pool[slot{from, nonces[from]}] {
			tx := versions[len(versions)-1]
			if l.favoursOld {
				tx = pick(l.w, versions[0], pick(l.w, versions...))
			}
			place = l.w.between(place, len(txs))
			txs, place = slices.Insert(txs, place, tx), place+1
			nonces[from]++
		}
	}
	return txs
}

func noncesAt(block *evmtest.Block) map[common.Address]uint64 {
	nonces := map[common.Address]uint64{}
	for _, key := range fillerKeys {
		nonces[key.Address()] = block.State.GetNonce(key.Address())
	}
	return nonces
}

func (l *ledger) produce() {
	txs := l.mix(l.queued, noncesAt(l.chain.Tip()))
	l.queued = nil
	// Only Rebuild keeps the transactions' own hashes.
	if l.chain.MinePending(uint64(l.w.now().Unix())); len(txs) > 0 {
		l.chain.Rebuild(txs)
		l.w.logf("%s block %d has %d transactions", l.side, l.chain.Tip().Number, len(txs))
	}
}

// reorg replaces the last blocks with as many others, among which it deals what fate makes of the orphaned calls.
func (l *ledger) reorg(depth int, fate func(evmtest.Tx) []evmtest.Tx) {
	fork := l.chain.Tip().Number - uint64(depth)
	l.w.logf("%s: the blocks after %d give way", l.side, fork)
	contents := make([][]evmtest.Tx, depth)
	for i := range contents {
		for _, tx := range l.chain.At(fork + 1 + uint64(i)).Txs {
			if l.signed[tx.Hash] != nil {
				l.w.reached["a filler's transaction orphaned"]++
			} else if !slices.Contains(senders, tx.From) { // The admin's and the coordinator's stay in their places.
				contents[i] = append(contents[i], tx)
			} else {
				to := l.w.random.IntN(depth)
				contents[to] = slices.Insert(contents[to], l.w.random.IntN(len(contents[to])+1), fate(tx)...)
			}
		}
	}
	nonces := noncesAt(l.chain.At(fork))
	for i := range contents {
		contents[i] = l.mix(contents[i], nonces)
	}
	l.chain.Rebuild(contents...)
}

func (l *ledger) runsIn(block *evmtest.Block) []bridge.Run {
	runs, isKnown := l.events[block.Hash]
	if !isKnown && len(block.Logs) > 0 {
		runs = must.Get(l.end().ParseRuns(slices.DeleteFunc(slices.Clone(block.Logs), func(log types.Log) bool {
			return !slices.Contains(bridge.QueueTopics, log.Topics[0])
		})))
		l.events[block.Hash] = runs
	}
	return runs
}

// after returns a lane's final entries that follow a position, and the time of the block that made the first of them final.
// If the lane does not go through that position, it has none.
func (l *ledger) after(lane int, at protocol.Position) (entries []protocol.Entry, finalAt uint64, isOnLane bool) {
	isOnLane = at.Count == 0
	for i := range l.chain.Blocks {
		for _, run := range l.runsIn(&l.chain.Blocks[i]) {
			if run.Lane != lane {
				continue
			}
			isOnLane = isOnLane || run.Has(at.Count) && run.At(at.Count).Position == at
			if final := run.Block + uint64(depths[lane]) - 1; isOnLane && run.Has(at.Count+1) && final <= l.chain.Tip().Number {
				if len(entries) == 0 {
					finalAt = l.chain.At(final).Time
				}
				entries, at = append(entries, run.Entries[at.Count-run.Before.Count:]...), run.End
			}
		}
	}
	return entries, finalAt, isOnLane
}
