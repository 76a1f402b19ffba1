// Package gatewaytest runs a bridge on the real contracts, in memory and on the clock of a synctest bubble.
package gatewaytest

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// Depths are the lanes' confirmations on both ledgers.
var Depths = [protocol.Lanes]uint32{3, 4, 6}

// AshgroveBlockTime is the time between its blocks. Brindle makes one a second.
const AshgroveBlockTime = 4 * time.Second

// Ledgers makes blocks on time from its mempools, and delivers every transfer once it is final.
type Ledgers struct {
	Deployment protocol.Deployment
	// MaxHeadAge is the setting for Brindle of the clients that are yet to Connect.
	MaxHeadAge time.Duration

	mu      sync.Mutex
	world   *audittest.World
	ledgers [len(protocol.Sides)]ledger
}

type ledger struct {
	*evmtest.Node
	pool     map[common.Address]map[uint64]*types.Transaction // by sender and nonce
	mined    map[common.Hash]*types.Transaction
	direct   []evmtest.Tx
	isHalted bool
	requests int
	maxGas   uint64 // or 0
}

// Run starts the ledgers of a new bridge, on which some users have audittest.Opening and coin for gas. It must be called in a bubble.
func Run(t *testing.T, users ...common.Address) *Ledgers {
	return RunOn(t, audittest.NewDeep(t, Depths, users...), users...)
}

// RunOn is Run for a bridge that has just been deployed with those users.
func RunOn(t *testing.T, w *audittest.World, users ...common.Address) *Ledgers {
	l := &Ledgers{Deployment: w.Deployment, world: w}
	for _, side := range protocol.Sides {
		node := w.Source(side.Outbound())
		l.ledgers[side] = ledger{Node: node, pool: map[common.Address]map[uint64]*types.Transaction{}, mined: map[common.Hash]*types.Transaction{}}
		w.Must(node.Mine(evmtest.Tx{Effect: func(s *state.StateDB) {
			for _, user := range users {
				s.AddBalance(user, uint256.NewInt(10*params.Ether), 0)
			}
		}}))
		node.Pass(int(Depths[protocol.Lanes-1]))
	}
	time.Sleep(time.Until(time.Unix(int64(w.Brindle.Tip().Time), 0)))
	var miner sync.WaitGroup
	t.Cleanup(miner.Wait)
	miner.Go(func() {
		for service.Sleep(t.Context(), time.Second) {
			l.tick()
		}
	})
	time.Sleep(2 * AshgroveBlockTime)
	return l
}

func (l *Ledgers) tick() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.world.Brindle.Wait(1) // The world's own methods stamp their blocks by that clock.
	for _, side := range protocol.Sides {
		if !l.ledgers[side].isHalted && (side == protocol.Brindle || now.Truncate(AshgroveBlockTime).Equal(now)) {
			l.mine(side)
		}
	}
}

func (l *Ledgers) mine(side protocol.Side) {
	at := &l.ledgers[side]
	txs := append(at.takePool(), l.delivery(side)...)
	at.MinePending(max(uint64(time.Now().Unix()), at.Tip().Time))
	at.Rebuild(txs)
}

// LimitGas gives a ledger's blocks a gas limit, above which it refuses transactions. Zero lifts it.
func (l *Ledgers) LimitGas(side protocol.Side, most uint64) {
	l.With(func(*audittest.World) { l.ledgers[side].maxGas = most })
}

// Step makes one block, even on a ledger that is halted.
func (l *Ledgers) Step(side protocol.Side) { l.With(func(*audittest.World) { l.mine(side) }) }

// Replace puts a block of the waiting transactions in place of a ledger's last one.
func (l *Ledgers) Replace(side protocol.Side) {
	l.With(func(*audittest.World) { l.ledgers[side].Rebuild(l.ledgers[side].takePool()) })
}

func (l *ledger) takePool() (txs []evmtest.Tx) {
	txs, l.direct = l.direct, nil
	for _, from := range slices.SortedFunc(maps.Keys(l.pool), common.Address.Cmp) {
		for nonce := l.Tip().State.GetNonce(from); l.pool[from][nonce] != nil; nonce++ {
			tx := l.pool[from][nonce]
			delete(l.pool[from], nonce)
			l.mined[tx.Hash()] = tx
			txs = append(txs, evmtest.Tx{From: from, To: *tx.To(), Data: tx.Data(), Value: tx.Value().Uint64(), Gas: tx.Gas(), Hash: tx.Hash()})
		}
	}
	return txs
}

// delivery returns the transaction that delivers all that is final on the other ledger, if anything is.
func (l *Ledgers) delivery(to protocol.Side) []evmtest.Tx {
	direction := to.Outbound().Reverse()
	status, _ := l.world.End(to).Status(context.Background(), l.ledgers[to].Tip().Hash)
	source := l.world.Source(direction)
	var entries []protocol.Entry
	for _, entry := range l.queued(direction, status.Consumed()) {
		if entry.Block+uint64(Depths[entry.Lane]) <= source.Tip().Number+1 && len(entries) < 300 {
			entries = append(entries, entry.Entry)
		}
	}
	if len(entries) == 0 || status.Paused {
		return nil
	}
	data := evmtest.Deliver(l.Deployment.Leg(direction), status.Epoch, status.Consumed(), audittest.Signers, entries...)
	return []evmtest.Tx{{From: audittest.Admin, To: l.Deployment.End(to).Bridge, Data: data}}
}

func (l *Ledgers) queued(direction protocol.Direction, after protocol.Checkpoint) (entries []bridge.Queued) {
	contracts := l.world.End(direction.Source())
	mayBeNew := func(log types.Log) bool {
		return log.Topics[0] == bridge.QueuedTopic &&
			common.Hash(log.Data).Big().Uint64()+uint64(len(log.Data)/protocol.PaymentSize) >= after[log.Topics[1].Big().Uint64()].Count
	}
	for _, block := range l.world.Source(direction).Blocks {
		if !slices.ContainsFunc(block.Logs, mayBeNew) {
			continue
		}
		runs, _ := contracts.ParseRuns(slices.DeleteFunc(slices.Clone(block.Logs), func(log types.Log) bool {
			return !slices.Contains(contracts.Ends(), log.Address) || !slices.Contains(bridge.QueueTopics, log.Topics[0])
		}))
		for _, run := range runs {
			entries = append(entries, slices.DeleteFunc(run.Queued(), func(q bridge.Queued) bool { return q.Number() <= after[q.Lane].Count })...)
		}
	}
	return entries
}

// Outbox lists every entry of a direction.
func (l *Ledgers) Outbox(direction protocol.Direction) []bridge.Queued {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queued(direction, protocol.Checkpoint{})
}

// With calls do while no block is made.
func (l *Ledgers) With(do func(*audittest.World)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do(l.world)
}

// Submit puts a call at the front of a ledger's next block.
func (l *Ledgers) Submit(side protocol.Side, tx evmtest.Tx) {
	l.With(func(*audittest.World) { l.ledgers[side].direct = append(l.ledgers[side].direct, tx) })
}

// Halt stops a ledger's blocks, or lets them go on.
func (l *Ledgers) Halt(side protocol.Side, isHalted bool) {
	l.With(func(*audittest.World) { l.ledgers[side].isHalted = isHalted })
}

// Sleep lets a long time pass without blocks.
func (l *Ledgers) Sleep(duration time.Duration) {
	for _, side := range protocol.Sides {
		l.Halt(side, true)
	}
	time.Sleep(duration)
	for _, side := range protocol.Sides {
		l.Halt(side, false)
	}
}

// Counts returns how many requests other than for its head a ledger has answered, and how many signed transactions it has run.
func (l *Ledgers) Counts(side protocol.Side) (requests, transactions int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledgers[side].requests, len(l.ledgers[side].mined)
}

// Reorg replaces a ledger's last blocks with empty ones. It loses about half of their signed transactions, and puts the others
// back in the mempool.
func (l *Ledgers) Reorg(side protocol.Side, depth int, random *rand.Rand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := &l.ledgers[side]
	for _, block := range at.Blocks[len(at.Blocks)-depth:] {
		for _, orphan := range block.Txs {
			if tx := at.mined[orphan.Hash]; tx != nil && random.IntN(2) == 0 {
				at.pool[orphan.From][tx.Nonce()] = tx
			}
		}
	}
	at.Reorg(depth, false)
}
