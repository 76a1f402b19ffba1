package onward

import (
	"bytes"
	"context"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const largeAmount = 200 * usualAmount // It takes the second lane.

func (w *world) setTerms(minimum protocol.Amount, feesGwei ...uint64) {
	terms := bindings.Terms{Minimum: big.NewInt(int64(minimum)), FeesGwei: [3]uint64(feesGwei), FeeRecipient: carol}
	w.timelocked(1, w.routes[1].Ashgrove.Bridge, bridge.Endpoint.PackSetTerms(terms))
}

func (w *world) expectObstacle(words string) {
	w.Helper()
	if err := w.carriers[0].Obstacle(); err == nil || !strings.Contains(err.Error(), words) {
		w.Errorf("the obstacle is %v, want %q", err, words)
	}
}

// turns is a list of nodes of which one is believed about logs, until its turn is ended. Only the last has any.
type turns struct {
	ethrpc.Client
	blank int
}

func (n *turns) Rotate()     { n.blank-- }
func (*turns) Misled() error { return nil }

func (n *turns) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if n.blank > 0 {
		return nil, nil
	}
	return n.Client.Logs(ctx, query)
}

func TestNodesThatGiveNoLogsLoseTheirTurns(t *testing.T) {
	w := newWorld(t, nil)
	w.start(0, func(o *Options) { o.Ledger = &turns{o.Ledger, 2} })
	w.run(1)
	w.burn(toCedar, carol, 1)
	w.deliver()
	w.run(3)
	w.expect(1, 0)
}

func TestAHugeEstimateStopsNothing(t *testing.T) {
	w := newWorld(t, nil)
	w.home.Estimate = func(_ uint64, err error) (uint64, error) { return 1 << 60, err }
	w.burn(toCedar, carol, 2)
	w.deliver()
	w.run(1)
	w.expect(2, 0)
}

func TestABlockWithTooManyLogsIsPassed(t *testing.T) {
	w := newWorld(t, nil)
	w.maxLogs = 3
	w.run(1)
	w.burnTo(toCedar, carol, protocol.Payment{Recipient: w.routes[1].Brindle.Token, Amount: usualAmount})
	w.deliver()
	w.run(2)
	shelves := w.carriers[0].shelves
	stuck := shelves[slices.IndexFunc(shelves, func(s *shelf) bool { return len(s.parcels) > 0 })].parcels[0].Parcel
	for range 2 * w.maxLogs {
		w.home.Submit(evmtest.Tx{From: alice, To: w.routes[0].Ashgrove.Forwarder, Data: bridge.PackForward(toCedar, []protocol.Parcel{stuck})})
	}
	w.mine()
	w.burn(toCedar, carol, protocol.ChunkSize-3)
	for range 2 { // That makes five parcels in two chunks.
		w.burn(toNowhere, carol, 1)
		w.burn(toCedar, carol, 1)
	}
	w.deliver()
	for range 12 {
		_ = w.carriers[0].Step(w.Context(), w.clock) // It learns the limit from refusals.
	}
	w.run(2)
	w.expect(protocol.ChunkSize-1, 3)
}

func TestAParcelThatTheKeyCannotAffordHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, nil)
	w.start(0, func(o *Options) { o.MaxVaultFee = nil })
	w.setTerms(1, 20_000, 5_000_000, 5_000_000)
	w.setCoin(0, params.Ether/10)
	w.burnTo(toCedar, carol, slices.Repeat([]protocol.Payment{{Recipient: bob, Amount: largeAmount}}, 24)...)
	w.deliver()
	w.burn(toCedar, carol, 1)
	w.deliver()
	w.run(1)
	w.expect(1, 24*200)
	w.expectObstacle("too little coin")
	w.setCoin(0, params.Ether)
	w.run(1)
	w.expect(25, 0)
}

func TestABacklogGoesOnAsFarAsTheCoinDoes(t *testing.T) {
	w := newWorld(t, nil)
	w.start(0, func(o *Options) { o.MaxVaultFee = nil })
	w.setTerms(1, 30_000_000, 30_000_000, 30_000_000)
	w.setCoin(0, params.Ether/10)
	for range 10 {
		w.burn(toCedar, carol, 1)
		w.deliver()
	}
	w.run(1)
	w.expect(3, 7)
}

func TestAParcelThatTheTokenRefusesHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, nil)
	forwarder, odd := w.routes[0].Ashgrove.Forwarder, common.Address{0xdd, 0xee, 0xff}
	_, refusal := w.home.Call(t.Context(), ethereum.CallMsg{From: forwarder, To: &w.routes[0].Ashgrove.Token, Data: dollar.PackTransfer(bob, common.Big1)}, w.home.Tip().Hash)
	w.refuse = func(call ethereum.CallMsg) error {
		if bytes.Contains(call.Data, odd[:]) {
			return refusal
		}
		return nil
	}
	for _, recipient := range []common.Address{bob, odd, bob, bob, bob} {
		w.burnTo(toCedar, carol, protocol.Payment{Recipient: recipient, Amount: usualAmount})
		w.deliver()
	}
	w.run(1)
	w.expect(4, 1)
}

func TestAKeyWithoutCoinDoesNotBlameTheToken(t *testing.T) {
	for name, wei := range map[string]uint64{"none": 0, "too little": 300_000 * params.GWei} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, nil)
			w.setCoin(0, wei)
			w.burn(toNowhere, carol, 1)
			w.deliver()
			w.passTheHour()
			var err error
			for range 30 {
				err = errors.Join(w.step(), w.carriers[0].Obstacle())
				w.mine()
			}
			if err == nil || !strings.Contains(err.Error(), "too little coin") || strings.Contains(err.Error(), "token") {
				t.Errorf("the reason is %v", err)
			}
			w.setCoin(0, params.Ether)
			w.run(1)
			w.expect(0, 0)
		})
	}
}

func TestCheapTransfersDoNotCoverForACostlyOne(t *testing.T) {
	w := newWorld(t, nil)
	w.setTerms(1, 200, 5_000, 5_000)
	w.burn(toCedar, carol, 10)
	w.burnTo(toCedar, carol, protocol.Payment{Recipient: bob, Amount: largeAmount})
	w.deliver()
	w.run(3)
	w.expect(10, 200)
	w.expectObstacle("max_vault_fee_gwei")
}

func TestATransferGoesOnSoonAfterTheMinimumIsLowered(t *testing.T) {
	w := newWorld(t, nil)
	w.setTerms(2*usualAmount, 0, 0, 0)
	w.burn(toCedar, carol, 2)
	w.deliver()
	w.run(20)
	w.expect(0, 2)
	w.setTerms(1, 0, 0, 0)
	w.run(6)
	w.expect(2, 0)
	w.expectCalls(2, 0)
}

func TestAnOfferThatAReorgHasUndoneDoesNotCount(t *testing.T) {
	w := newWorld(t, nil)
	w.burnTo(toCedar, carol, protocol.Payment{Recipient: bob, Amount: usualAmount}, protocol.Payment{Recipient: w.routes[1].Brindle.Token, Amount: usualAmount})
	w.deliver()
	for range 3 {
		w.run(3)
		w.expect(1, 1)
		w.home.Reorg(4, false)
		w.expect(0, 2)
	}
}

func TestSteadyNewsDoesNotKeepTheSearchFromOldBlocks(t *testing.T) {
	s, oldest := newShelf(Route{}, nil, nil), uint64(1_000)
	for step := range int64(20) {
		s.reconcile(big.NewInt(step + 1))
		must.Get(s.search.step(1, 1_000, 100, time.Unix(step, 0), func(from, _ uint64) error {
			oldest = min(oldest, from)
			return nil
		}))
	}
	if oldest != 1 {
		t.Errorf("it has come down to block %d", oldest)
	}
}
