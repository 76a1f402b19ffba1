package index

import (
	"errors"
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func (f *fixture) setFee(gwei uint64) {
	terms := f.Status(protocol.Ashgrove).Terms
	terms.FeesGwei = [protocol.Lanes]uint64{gwei, 10 * gwei, 100 * gwei}
	f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackSetTerms(terms)))
}

// payFee deposits for alice. The Vault takes nothing but the exact fee.
func (f *fixture) payFee(dollars protocol.Amount, gwei uint64) common.Hash {
	group := bindings.Group{Payments: protocol.AppendPayment(nil, bob, dollars*protocol.Unit)}
	f.Ashgrove.Tip().State.AddBalance(alice, uint256.NewInt(gwei*1e9), 0)
	f.Must(f.Ashgrove.Mine(evmtest.Tx{
		From: alice, To: f.InService(protocol.Ashgrove), Value: gwei * 1e9, Data: bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}}),
	}))
	return f.Ashgrove.Tip().Hash
}

func (f *fixture) expectFees(paid map[common.Hash]uint64, unpriced uint64) {
	f.t.Helper()
	var sum uint64
	for tx, want := range paid {
		if got := f.transfer(tx).FeeWei; got == nil || got.Uint64() != want*1e9 {
			f.t.Errorf("a transfer that paid %d gwei has the fee %v", want, got)
		}
		sum += want
	}
	statement, err := f.statement(alice, always)
	if f.Must(err); statement.Ashgrove.FeesWei != fmt.Sprint(sum*1e9) || statement.Ashgrove.Unpriced != unpriced {
		f.t.Errorf("the fees were %d gwei, and the statement has %+v", sum, statement.Ashgrove)
	}
}

func TestEachTransferHasTheFeeThatItPaid(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		paid := map[common.Hash]uint64{f.payFee(1, 0): 0}
		for _, gwei := range []uint64{3, 5} {
			f.setFee(gwei)
			for range 3 {
				paid[f.payFee(1, gwei)], paid[f.payFee(2000, 10*gwei)] = gwei, 10*gwei
			}
			f.now()
		}
		fork := f.Ashgrove.Tip().Number
		f.setFee(9)
		f.now()
		f.Ashgrove.Rewind(fork)
		paid[f.payFee(1, 5)] = 5
		f.Ashgrove.Pass(8)
		f.Relay()
		f.tally(2)
		f.expectFees(paid, 0)
		f.replica().expectFees(paid, 0)

		f.Move() // The successor has logged fees of its own, which never apply.
		f.indexers[protocol.Ashgrove] = NewIndexer(f.store, f.Deployment, protocol.Ashgrove, ethrpc.NewQuorum(f.Ashgrove))
		paid[f.payFee(1, 5)] = 5
		f.HandOver(protocol.Ashgrove)
		f.Must(f.Ashgrove.Mine(evmtest.Tx{From: alice, To: f.Deployment.Ashgrove.Token, Data: audittest.Dollar.PackApprove(f.Deployment.Ashgrove.Bridge, big.NewInt(1e6))}))
		paid[f.payFee(1, 5)] = 5
		f.expectFees(paid, 0)

		f.setFee(7)
		f.Ashgrove.Tip().Logs = nil
		if err := f.follow(protocol.Ashgrove); !errors.Is(err, ErrBadLogs) {
			t.Errorf("a node that hides a change of fees gives %v", err)
		}
	})
}

func TestAFeeThatALyingNodeInventedIsTakenBack(t *testing.T) {
	for name, blocksSince := range map[string]int{"at once": 1, "after its state was pruned": 3 * stateKept} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
			f.now()
			// The liar shows a change of fees, with state to match, under the hash of a block that has none.
			f.setFee(9)
			f.now()
			invented := f.Ashgrove.Tip().Header
			f.Ashgrove.Rewind(invented.Number - 1)
			f.Ashgrove.Pass(1)
			f.Ashgrove.Tip().Hash, f.Ashgrove.KeepsStates = invented.Hash, stateKept

			tx := f.payFee(1, 0)
			f.Ashgrove.Pass(blocksSince)
			if err := f.follow(protocol.Ashgrove); !errors.Is(err, ErrBadLogs) {
				t.Fatal(err)
			}
			f.expectFees(map[common.Hash]uint64{tx: 0}, 0)
		})
	}
}

func TestAFeeHasItsMarkThroughAChangeOfTerms(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		before := f.payFee(1, 0)
		f.Relay()
		f.OnBoth(bridge.Endpoint.PackPause())
		f.Repair()
		f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackMarkFees()))
		fee := 3e9 + f.Ashgrove.Tip().Time/86_400 - 20_000
		f.Resume()
		f.setFee(3)
		f.Send(protocol.Deposits, alice, bob, protocol.Unit)
		after := f.Ashgrove.Tip().Hash
		f.Ashgrove.Pass(8)
		f.Relay()
		f.tally(2)
		statement, err := f.statement(alice, always)
		if f.Must(err); f.transfer(before).FeeWei.Sign() != 0 || f.transfer(after).FeeWei.Uint64() != fee || statement.Ashgrove.FeesWei != fmt.Sprint(fee) {
			t.Errorf("the later transfer paid %v, and the statement has %+v", f.transfer(after).FeeWei, statement.Ashgrove)
		}
	})
}
