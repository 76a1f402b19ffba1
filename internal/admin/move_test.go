package admin

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
)

// Bug contracts-11. The command goes on until the successor has opened, and the audit of either deployment is exact in every block.
func TestAHandoverInSeveralTransactionsIsFinishedAndStaysSound(t *testing.T) {
	for name, c := range map[string]struct {
		wait          bool
		dropAfterSend int
	}{
		"without waiting":                     {},
		"until it is final":                   {wait: true},
		"through a reorg that drops one call": {wait: true, dropAfterSend: 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, audittest.NewDeep(t, [3]uint32{2, 3, 4}, remitter))
				const debt = audittest.Opening / 40
				w.Issue(audittest.Dollar.PackBlacklist(relative))
				for range 10 {
					w.Send(protocol.Payouts, remitter, relative, debt/10)
				}
				w.Relay()
				next := closeForASuccessor(w)
				w.ends = w.ends[:1]
				w.carryOut(theAdmin, NominateAdmin(w.ends, adminKey.Address()))
				w.carryOut(adminKey.Address(), Accept(w.ends, Admin, adminKey.Address()))
				w.Must(w.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetBalance(adminKey.Address(), uint256.NewInt(1<<63), 0) }}))
				w.Ashgrove.LimitTransfers(next.Ashgrove.Token, uint64(audittest.Opening/500))
				w.finality()
				var endorsements []protocol.Signature
				for _, key := range audittest.Signers {
					signature, err := w.ends[0].read(t.Context()).handoverStatement().Sign(key)
					w.Must(err)
					endorsements = append(endorsements, signature)
				}

				successor := audit.Contracts{{RPC: w.Ashgrove, End: next.Ashgrove}, {RPC: w.Brindle, End: next.Brindle}}
				node := &pooled{Node: w.Ashgrove, pool: map[uint64]*types.Transaction{}, receipts: map[common.Hash]ethrpc.Receipt{}, last: time.Now(), dropAfterSend: c.dropAfterSend}
				node.onBlock = func() {
					for _, contracts := range []audit.Contracts{w.Ledgers(), successor} {
						s, err := new(audit.Replay).Read(t.Context(), contracts, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
						w.Must(err)
						if r := audit.Judge(s, 0, 0); !r.Sound || len(r.History) > 0 || r.Backing != r.Supply || r.Owed != debt {
							t.Fatalf("after %d calls:\n%s", node.sends, r)
						}
					}
				}
				w.ends[0].list(node)
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				task := func(ctx context.Context) (Proposal, error) { return handOver(ctx, w.ends, endorsements) }
				w.Must(Run(ctx, task, Options{Out: io.Discard, Key: adminKey, MaxFeeGwei: 5_000, Wait: c.wait, UntilFinal: c.wait}))
				if c.wait {
					w.Ashgrove.Reorg(3, false)
				}
				status, err := successor[protocol.Ashgrove].Status(t.Context(), w.Ashgrove.Tip().Hash)
				if err != nil || status.InPhase() != bridge.Open || node.sends < 6 {
					t.Errorf("after %d calls the successor is %s: %v", node.sends, status.InPhase(), err)
				}
			})
		})
	}
}

// Bug recovery-37. A paused Minter cannot hand over, and the token may keep the Vault's move from being finished first.
func TestAResumeCountsTheDollarsThatHaveMoved(t *testing.T) {
	t.Parallel()
	w := newDeepWorld(t)
	next := closeForASuccessor(w)
	w.Ashgrove.LimitTransfers(next.Ashgrove.Token, uint64(audittest.Opening/500))
	digest := w.ends[protocol.Ashgrove].read(t.Context()).handoverStatement().Digest
	w.Must(w.Govern(protocol.Payouts, endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...))))
	w.Must(w.Govern(protocol.Deposits, endpoint.PackPause()))
	if calls := w.planResume(); len(calls) != 1 {
		t.Fatalf("it proposes %+v", calls)
	}

	// A loss at the successor still counts until its refill is final.
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: next.Ashgrove.Bridge, To: next.Ashgrove.Token, Data: audittest.Dollar.PackTransfer(relative, common.Big1)}))
	w.finality()
	w.Issue(audittest.Dollar.PackMint(next.Ashgrove.Bridge, common.Big1))
	if _, err := Resume(w.bridge, w.ends, false)(t.Context()); !errors.Is(err, ErrTooEarly) {
		t.Errorf("before the refill is final, it gives %v", err)
	}
	w.planResume()
}

// A thief who repeats its forgeries as true transfers raises no doubt, and leaves nothing that stops a move.
func TestARobbedAndRepairedBridgeIsResumedAndMoved(t *testing.T) {
	t.Parallel()
	w := newDeepWorld(t)
	repeat := func() {
		for _, direction := range protocol.Directions {
			w.Send(direction, remitter, relative, remittance)
		}
	}
	w.Issue(audittest.Dollar.PackBlacklist(relative))
	for range 2 {
		w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: remitter, Recipient: relative, Amount: remittance, Detail: 1 << 39}))
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: remitter, Recipient: relative, Amount: remittance}))
		w.send(w.planRepair()[0])
		w.finality()
		w.send(w.plan(Repair(w.bridge))...) // The command was killed between the ledgers.
		w.send(w.planResume()...)
		repeat()
		w.OnBoth(endpoint.PackPause())
		w.send(w.planResume()...)
		w.Relay()
	}
	repeat()
	move := Move{From: w.bridge, To: closeForASuccessor(w)}
	w.Relay()
	w.finality()
	w.plan(move.Drained())
}

func closeForASuccessor(w *world) protocol.Deployment {
	next := audittest.Deployment
	next.Ashgrove.Bridge, next.Brindle.Bridge = crypto.CreateAddress(newcomer, 0), crypto.CreateAddress(newcomer, 0)
	for _, side := range protocol.Sides {
		settings := audittest.Settings(side, [3]uint32{1, 1, 1})
		settings.Predecessor = w.End(side).Bridge
		w.Must(w.Source(side.Outbound()).Mine(evmtest.Creation(newcomer, settings.CreationCode(next.Route(side.Outbound())))))
		w.Must(w.Execute(side.Inbound(), endpoint.PackClose(next.End(side).Bridge)))
	}
	return next
}
