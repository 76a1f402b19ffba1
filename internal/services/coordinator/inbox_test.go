package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// realInbox is a relayer that delivers to the contracts' bytecode.
type realInbox struct {
	*testing.T
	*feeds
	node    *evmtest.Node
	relayer *Relayer
	sent    []*types.Transaction
	vet     func(*types.Transaction) // if set, sees each batch just before it runs
}

// mempool adds what a relayer needs to an evmtest node.
type mempool struct {
	ethrpc.Client
	sent *[]*types.Transaction
}

func (mempool) SuggestTip(context.Context) (*big.Int, error) { return common.Big1, nil }

func (mempool) Receipt(context.Context, common.Hash) (ethrpc.Receipt, error) {
	return ethrpc.Receipt{}, ethrpc.ErrNotFound
}

func (m mempool) Send(_ context.Context, tx *types.Transaction) error {
	*m.sent = append(*m.sent, tx)
	return nil
}

func newRealInbox(t *testing.T, f *feeds, node *evmtest.Node, source, destination ethrpc.Client, limits LedgerConfig) *realInbox {
	w := &realInbox{T: t, feeds: f, node: node}
	must.Do(node.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetBalance(evmtest.Key(99).Address(), uint256.NewInt(1e18), 0) }}))
	w.relayer = NewRelayer(Options{
		Route: f.route, Source: source, Destination: mempool{destination, &w.sent}, Key: evmtest.Key(99), Limits: limits, Log: slog.New(slog.DiscardHandler),
	})
	return w
}

// deliver lets the relayer send what it will, and mines each batch. It returns false if there was none.
func (w *realInbox) deliver() bool { return w.deliverDespite(func(error) bool { return false }) }

func (w *realInbox) deliverDespite(isExpected func(error) bool) bool {
	for signer := range 6 {
		if err := w.relayer.Step(w.Context(), time.Unix(int64(w.node.Tip().Time), 0)); err != nil && !isExpected(err) {
			must.Do(err)
		}
		if signer >= 2 && signer < 5 {
			must.Get(w.relayer.AddSignatures(signer-2, w.page(signer-2, w.relayer.status.Epoch, w.relayer.Query(signer-2))))
		}
	}
	sent := w.sent
	for _, tx := range sent {
		if w.vet != nil {
			w.vet(tx)
		}
		if err := w.node.Mine(evmtest.Tx{From: evmtest.Key(99).Address(), To: *tx.To(), Data: tx.Data(), Gas: tx.Gas()}); err != nil {
			w.Fatalf("the inbox refused the call %.4x after %v: %v", tx.Data(), w.relayer.cursors(), err)
		}
	}
	w.sent = nil
	return len(sent) > 0
}

// A transaction has the gas for one checkpoint, so many deliveries are short.
// The caps bind, and blocks come late, so that the bucket has more room than the planner counted on.
func TestTheMinterAcceptsEveryBatchAndNothingDeliverableIsLeft(t *testing.T) {
	const size = 8
	for seed := range uint64(map[bool]int{false: 6, true: 300}[isFullScale]) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, clock := rand.New(rand.NewPCG(seed, 0)), bridgetest.Start
			route, node := audittest.Deployment.Leg(protocol.Deposits), &evmtest.Node{Chain: evmtest.NewChain(2, &clock)}
			settings := evmtest.Settings(protocol.Brindle, audittest.Admin, evmtest.Addresses(evmtest.Key(0), evmtest.Key(1), evmtest.Key(2)))
			settings.CheckpointSize, settings.Coordinators = size, evmtest.Addresses(evmtest.Key(99))
			settings.Caps = protocol.CapLimits{
				Daily: protocol.Amount(1+random.IntN(12)) * 1e6 * protocol.Unit, Burst: 600_000 * protocol.Unit, Refill: 10 * time.Second,
			}
			must.Do(node.Deploy(audittest.Deployment.Leg(protocol.Payouts), audittest.Admin, audittest.Admin, settings))
			limits, user := DefaultConfig().Brindle.LedgerConfig, common.Address{1}
			limits.MaxTxGas = gasOf(protocol.Deposits, limits, size)
			source := audittest.New(t, user)
			w := newRealInbox(t, newFeeds(route, size), node, source.Ashgrove, node, limits)

			for range 25 {
				for range random.IntN(12) {
					amount := []protocol.Amount{small, 900, medium, medium, large, 250_000}[random.IntN(6)]
					source.Send(protocol.Deposits, user, common.BigToAddress(big.NewInt(random.Int64())), amount*protocol.Unit)
					w.observe(t, source.Ashgrove)
					if n := len(w.heights); n > 1 && random.IntN(4) > 0 { // Most blocks have several deposits.
						w.heights = slices.Delete(w.heights, n-2, n-1)
					}
				}
				node.Wait(uint64(random.IntN(3)))
				if !w.deliver() {
					node.Pass(1)
				}
				node.Pass(2) // The relayer sees that blocks can be a second apart.
			}
			drain := func() {
				for node.Pass(10); w.deliver(); node.Pass(10) {
				}
			}
			drain()
			status, sent := w.relayer.status, source.Status(protocol.Ashgrove).Sent()
			for lane, cursor := range status.Consumed() {
				if window := w.relayer.source.windows[lane]; cursor != sent[lane] && window.entries[0].Amount <= status.Room(lane) {
					t.Fatalf("lane %d stopped at %d of %d, with room for its next entry", lane, cursor.Count, sent[lane].Count)
				}
			}

			// What the daily cap held back has now expired, and needs none of it.
			node.Wait(2 * 3600)
			drain()
			if consumed := w.relayer.status.Consumed(); consumed != sent {
				t.Fatalf("the cursors are at %s, and the outbox at %s", consumed, sent)
			}
		})
	}
}

// The same 2,000 people are paid twice. The node's estimates have no margin, and deliver fails if a batch runs out of gas.
func TestEitherTokensMintsFillATransaction(t *testing.T) {
	t.Parallel()
	user := common.Address{1}
	for name, c := range map[string]struct {
		deploy func(*testing.T) *audittest.World
		least  [2]uint64 // in a batch of new holders, and of returning ones
	}{
		"its own": {func(t *testing.T) *audittest.World { return audittest.New(t, user) }, [2]uint64{600, 1_850}},
		"version 1's": {func(t *testing.T) *audittest.World {
			w := version1test.New(t, user)
			w.TakeOver()
			return w.World
		}, [2]uint64{450, 1_000}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := c.deploy(t)
			f := newFeeds(world.Deployment.Leg(protocol.Deposits), uint64(world.Status(protocol.Brindle).CheckpointSize))
			w := newRealInbox(t, f, world.Brindle, world.Ashgrove, world.Brindle, DefaultConfig().Brindle.LedgerConfig)
			var payments []byte
			for i := range 2_000 {
				payments = protocol.AppendPayment(payments, crypto.CreateAddress(user, uint64(i)), protocol.Unit)
			}
			for _, least := range c.least {
				call := bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{{Payments: payments}}})
				world.Must(world.Ashgrove.Mine(evmtest.Tx{From: user, To: world.InService(protocol.Ashgrove), Data: call}))
				w.observe(t, world.Ashgrove)
				var largest uint64
				for world.Brindle.Pass(12); w.deliver(); world.Brindle.Pass(12) {
					largest = max(largest, w.relayer.pending[0].size())
				}
				t.Logf("the largest batch had %d mints", largest)
				if got := world.Status(protocol.Brindle).Consumed(); got != world.Status(protocol.Ashgrove).Sent() || largest < least {
					t.Errorf("the cursors are at %s", got)
				}
			}
		})
	}
}

func TestScaleStartOnAYearOldBridge(t *testing.T) {
	for _, direction := range protocol.Directions {
		user, meter := common.Address{1}, new(bridgetest.Meter)
		old, f := audittest.NewOld(t, user), newFeeds(audittest.Deployment.Leg(direction), 400)
		source, destination := old.Source(direction), old.Source(direction.Reverse())
		for _, amount := range []protocol.Amount{small, medium, large} {
			old.Send(direction, user, user, amount*protocol.Unit)
		}
		f.observe(t, source)
		source.Pass(200) // The node has pruned the state of those blocks.

		w := newRealInbox(t, f, destination, evmtest.Pruned(source, meter), evmtest.Pruned(destination, meter), DefaultConfig().Ashgrove)
		w.deliver()
		t.Logf("%s: the first delivery took %d requests and %s", direction, meter.Requests, meter.Elapsed)
		if got, want := old.Status(direction.Destination()).Consumed(), old.Status(direction.Source()).Sent(); got != want || meter.Elapsed > time.Minute {
			t.Errorf("%s: the cursors are at %s, and the outbox at %s", direction, got, want)
		}
	}
}
