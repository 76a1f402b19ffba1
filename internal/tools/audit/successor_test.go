package audit_test

import (
	"errors"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// discovered is the world as `trestle audit --vault --minter` finds it.
func discovered(t *testing.T, w *audittest.World) *audit.Report {
	t.Helper()
	contracts := w.Ledgers()
	for _, side := range protocol.Sides {
		contracts[side].End = must.Get(bridge.Discover(t.Context(), []string{w.Source(side.Outbound()).Serve(t, contracts[side].RPC)}, contracts[side].Bridge))
	}
	return audit.Judge(must.Get(new(audit.Replay).ReadNewest(t.Context(), contracts, w.Fresh())), 0, 0)
}

func TestAMoveToASuccessorIsSoundAtEveryStep(t *testing.T) {
	for _, first := range protocol.Sides {
		t.Run(first.String()+" first", func(t *testing.T) {
			w := honest(t)
			check := func(step string) {
				t.Helper()
				for _, r := range []*audit.Report{w.FullAudit(), discovered(t, w)} {
					if !r.Sound || len(r.History) > 0 || r.InFlight != (audit.InFlight{Deposits: 5 * ten, Payouts: 6 * ten}) || r.Surplus != 1 || r.Owed != 4*ten {
						t.Fatalf("%s:\n%s", step, r)
					}
				}
				w.Relay()
				w.Must(w.Ashgrove.Mine(evmtest.Tx{From: alice, To: vault.Token, Data: audittest.Dollar.PackApprove(w.InService(protocol.Ashgrove), big.NewInt(1<<62))}))
				w.Send(protocol.Deposits, alice, bob, 5*ten)
				w.Send(protocol.Payouts, alice, bob, 6*ten)
			}
			for range 2 {
				w.Move()
				check("deployed")
				w.HandOver(first)
				check("one has moved")
				w.HandOver(first.Other())
				check("both have moved")
			}

			w.Must(w.Deliver(protocol.Deposits, forgedMint))
			if r := w.Audit(); r.Sound || r.Shortfall != ten-1 || !strings.Contains(r.String(), mallory.Hex()) {
				t.Errorf("a theft from the successor is not named:\n%s", r)
			}
			w.Deployment = audittest.Deployment
			if _, err := audit.ReadNewest(t.Context(), w.Ledgers(), w.Fresh()); !errors.Is(err, bridge.ErrMoved) {
				t.Errorf("the old file gives %v", err)
			}
		})
	}
}

func TestTwoEndsOfDifferentBridgesGetNoVerdict(t *testing.T) {
	w, other := honest(t), evmtest.Deployment(mallory, 1, 2)
	w.Must(w.Brindle.Deploy(other.Leg(protocol.Payouts), mallory, mallory, audittest.Settings(protocol.Brindle, [3]uint32{1, 1, 1})))
	w.Deployment.Brindle = other.Brindle
	if _, err := audit.ReadNewest(t.Context(), w.Ledgers(), w.Fresh()); err == nil || !strings.Contains(err.Error(), "not one bridge") {
		t.Errorf("got %v", err)
	}
}

// Bob is owed a true debt and then a forged one by the first Vault, and a true one by the second. Some of that is paid, and a call
// made by hand strikes some more at the third.
func TestDebtsAreCorrectedAcrossMoves(t *testing.T) {
	const debts = 5
	for paid := range protocol.Amount(debts) {
		for struck := range debts + 1 - paid {
			t.Run(fmt.Sprintf("%s paid and %s struck", paid*ten, struck*ten), func(t *testing.T) {
				t.Parallel()
				w := audittest.New(t, alice)
				park := func(amount protocol.Amount) {
					w.Send(protocol.Payouts, alice, bob, amount)
					w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: amount}))
				}
				w.Issue(audittest.Dollar.PackBlacklist(bob))
				park(ten)
				w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: 3 * ten}))
				w.Move(protocol.Brindle, protocol.Ashgrove)
				park(ten)
				w.Issue(audittest.Dollar.PackUnBlacklist(bob))
				if w.Ashgrove.LimitTransfers(vault.Token, uint64(paid*ten)); paid > 0 {
					w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
				}
				w.Ashgrove.LimitTransfers(vault.Token, 1<<62)
				lost := max(dollarsOf(t, w, bob), ten) - ten
				w.Move(protocol.Brindle, protocol.Ashgrove)
				w.OnBoth(bridge.Endpoint.PackPause())
				w.Strike(bob, 0, struck*ten)

				if r := w.Audit(); r.Sound || r.Shortfall != lost {
					t.Errorf("%s of the forgery was paid:\n%s", lost, r)
				}
				w.Repair()
				w.Resume()
				w.Relay()
				w.PayDebt(bob)
				if r, got := w.FullAudit(), dollarsOf(t, w, bob); !r.Sound || r.Surplus+r.Owed != 0 || got != 2*ten+lost {
					t.Errorf("Bob got %s:\n%s", got, r)
				}
			})
		}
	}
}
