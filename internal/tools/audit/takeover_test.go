package audit_test

import (
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

// Version 1 mints and parks after its heirs are deployed, so the supply, the balance and a debt come with no log of theirs.
func TestABridgeThatTakesOverVersion1IsSoundAtEveryStep(t *testing.T) {
	for _, first := range protocol.Sides {
		t.Run(first.String()+" first", func(t *testing.T) {
			w := version1test.New(t, alice)
			check := func(step string, isWaiting bool, owed protocol.Amount) {
				t.Helper()
				for _, r := range []*audit.Report{w.Audit(), w.FullAudit(), discovered(t, w.World)} {
					if !r.Sound || len(r.History) > 0 || r.Waiting != isWaiting || strings.Contains(r.String(), "P3 hold") == isWaiting ||
						r.Supply != 6*ten || !isWaiting && (r.Backing != r.Supply || r.Owed != owed) {
						t.Fatalf("%s:\n%s", step, r)
					}
				}
			}
			w.SendOld(protocol.Deposits, alice, version1.Payment{To: alice, Amount: 5 * ten})
			w.RelayOld()
			w.SendOld(protocol.Deposits, alice, version1.Payment{To: alice, Amount: 4 * ten})
			w.SendOld(protocol.Payouts, alice, version1.Payment{To: bob, Amount: 3 * ten})
			w.Issue(audittest.Dollar.PackBlacklist(bob))
			w.Close()
			w.RelayOld()
			check("deployed", true, 0)
			w.HandOverOld(first)
			check("one has handed over", true, 0)
			w.HandOverOld(first.Other())
			check("both have", false, 3*ten)

			// A forgery follows the inherited debt, and a call made by hand strikes a part of each.
			w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: 2 * ten}))
			w.OnBoth(bridge.Endpoint.PackPause())
			w.Strike(bob, 2*ten, 2*ten)
			seize(w.World, 1)
			if got := w.Plan().WrongDebts; !slices.Equal(got, []history.WrongDebt{{Creditor: bob, NotDue: ten, Missing: ten}}) {
				t.Errorf("the wrong debts are %v", got)
			}
			w.Repair()
			w.Resume()
			w.Issue(audittest.Dollar.PackUnBlacklist(bob))
			w.PayDebt(bob)
			w.Must(w.Ashgrove.Mine(evmtest.Tx{From: alice, To: vault.Token, Data: audittest.Dollar.PackApprove(w.InService(protocol.Ashgrove), big.NewInt(1<<62))}))
			w.Send(protocol.Deposits, alice, alice, ten)
			w.Relay()
			r, got := w.FullAudit(), dollarsOf(t, w.World, bob)
			if !r.Sound || r.Backing != 7*ten || got != 3*ten || !slices.Equal(kinds(r.History), []audit.Kind{audit.Unbacked, audit.Unexplained}) {
				t.Errorf("Bob got %s:\n%s", got, r)
			}
		})
	}
}

func TestAProgressFileOfVersion1StartsTheReplayAgain(t *testing.T) {
	w, replay := honest(t), audit.Replay{File: filepath.Join(t.TempDir(), "progress.json")}
	w.Must(os.WriteFile(replay.File, must.Get(os.ReadFile("testdata/progress-9d57691")), 0o600))
	s, err := replay.ReadNewest(t.Context(), w.Ledgers(), w.Fresh())
	if w.Must(err); audit.Judge(s, 0, 0).String() != w.FullAudit().String() {
		t.Errorf("wrong report:\n%s", audit.Judge(s, 0, 0))
	}
}
