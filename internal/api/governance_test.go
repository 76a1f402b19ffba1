package api

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// govern sends a call from the admin to a ledger's Governance.
func (r *replica) govern(side protocol.Side, call []byte) {
	r.t.Helper()
	r.Must(r.Source(side.Outbound()).Mine(evmtest.Tx{From: audittest.Admin, To: r.Status(side).Governance, Data: call}))
}

// amend schedules and executes a timelocked call of a ledger's Governance.
func (r *replica) amend(side protocol.Side, call []byte) {
	r.t.Helper()
	r.govern(side, bridge.Governance.PackSchedule(r.Status(side).Governance, call))
	r.govern(side, call)
}

// endorse returns the signers' signatures over the digest that a view of a contract gives.
func (r *replica) endorse(side protocol.Side, contract common.Address, view []byte) (endorsements []byte) {
	ledger := r.Source(side.Outbound())
	digest, err := bridge.View(r.t.Context(), ledger, contract, ledger.Tip().Hash, view, bridge.Endpoint.UnpackHandoverDigest)
	r.Must(err)
	for _, signer := range r.Status(side).Signers {
		for i := range 3 {
			if key := evmtest.Key(i); key.Address() == signer {
				raw, err := key.Sign(digest)
				r.Must(err)
				signature := protocol.NewSignature(raw)
				endorsements = append(endorsements, signature[:]...)
			}
		}
	}
	return endorsements
}

func (r *replica) lowerCaps(daily, burst protocol.Amount) {
	r.Must(r.Govern(protocol.Deposits, bridge.Endpoint.PackLowerCaps(
		bridge.PackCaps(protocol.CapLimits{Daily: daily * protocol.Unit, Burst: burst * protocol.Unit, Refill: 40 * time.Second}))))
}

func TestEveryPendingChangeIsShown(t *testing.T) {
	r := startReplica(t)
	contracts := r.Status(protocol.Brindle)
	r.amend(protocol.Brindle, bridge.Governance.PackNominateAdmin(carol))
	r.govern(protocol.Brindle, bridge.Governance.PackSchedule(r.contracts.Brindle.Bridge, bridge.Endpoint.PackSetCaps(bridge.PackCaps(protocol.DefaultCaps[protocol.Brindle]))))
	r.govern(protocol.Brindle, bridge.Governance.PackSchedule(contracts.Governance, bridge.Governance.PackSetSigners([]common.Address{{19: 1}}, 3)))
	r.govern(protocol.Brindle, bridge.Governance.PackSchedule(bob, []byte{1, 2, 3, 4, 5}))

	endorsements := r.endorse(protocol.Brindle, contracts.Governance, bridge.Governance.PackReplacementDigest(1, bob, common.MaxHash.Big()))
	r.govern(protocol.Brindle, bridge.Governance.PackProposeReplacement(1, bob, common.MaxHash.Big(), endorsements))

	expect := func(want ...string) {
		t.Helper()
		r.index()
		for _, side := range protocol.Sides {
			r.readGovernance(t.Context(), side)
		}
		all := fetch[Governance](r, "/v1/governance")
		var got []string
		for _, change := range all.Brindle.Scheduled {
			line := change.Contract + " " + change.Function
			if change.Arguments != nil {
				line += " " + *change.Arguments
			}
			got = append(got, line)
		}
		if strings.Join(got, "\n") != strings.Join(want, "\n") || len(all.Ashgrove.Scheduled) != 0 {
			t.Errorf("the schedule is %q, and should be %q", got, want)
		}
		if g := all.Brindle; len(g.Replacements) != 1 || g.Replacements[0].Role != "guardian" || g.Replacements[0].Account != bob ||
			(g.NominatedAdmin == carol) != (len(want) > 0) {
			t.Errorf("the roles are %+v", g)
		}
	}
	r.Brindle.Hide = func(types.Log) bool { return true }
	expect("bridge setCaps", "governance setSigners", " 0x01020304")
	r.Brindle.Hide = nil
	expect("bridge setCaps daily=2000000000 burst=5000000 refillSeconds=5",
		fmt.Sprintf("governance setSigners newSigners=[%s] newThreshold=3", common.Address{19: 1}), " 0x01020304 (5 bytes that cannot be decoded)")
	r.govern(protocol.Brindle, bridge.Governance.PackCancelAll())
	expect()

	// Reading the schedule at an old tip of the index does not make it current.
	r.clock.Add(7200)
	for _, side := range protocol.Sides {
		r.readGovernance(t.Context(), side)
	}
	if got := fetch[Governance](r, "/v1/governance").AsOf; !got.Behind {
		t.Errorf("it is as of %+v", got)
	}
}

func TestAQuoteWarnsOfAQueueThatOutlastsTheDeadline(t *testing.T) {
	r := startReplica(t)
	r.lowerCaps(500_000, 300_000)
	quote := func() Quote { r.index(); return fetch[Quote](r, "/v1/quote?direction=deposits&amount=200000") }
	r.deposit(alice, bob, 200_000)
	if q := quote(); q.WouldExpire || q.CapWaitSeconds != 18 {
		t.Errorf("behind the burst cap, the quote is %+v", q)
	}
	r.Relay()
	r.deposit(alice, bob, 200_000)
	if q := quote(); !q.WouldExpire || q.CapWaitSeconds < 23*3600 {
		t.Errorf("behind the daily cap, the quote is %+v", q)
	}
}

func TestAMoveToASuccessorIsShownAndTheSuccessorCanBeIndexed(t *testing.T) {
	r := startReplica(t)
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, 3*protocol.Unit)
	r.Brindle.Pass(1)
	r.Relay()

	away := newReplica(t, r.World) // It misses the whole move.
	away.index()

	next, settings := r.contracts, audittest.Settings(protocol.Ashgrove, [3]uint32{2, 3, 4})
	old, creator := r.contracts.Ashgrove.Bridge, common.Address{0xc0}
	next.Ashgrove.Bridge, next.Ashgrove.DeployedAt, settings.Predecessor = crypto.CreateAddress(creator, 0), r.Ashgrove.Tip().Number+1, old
	r.Must(r.Ashgrove.Mine(evmtest.Creation(creator, settings.CreationCode(next.Route(protocol.Deposits)))))
	store, err := index.Open(t.Context(), t.TempDir()+"/next.db", next)
	r.Must(err)
	defer store.Close()
	successor := index.NewIndexer(store, next, protocol.Ashgrove, ethrpc.NewQuorum(r.Ashgrove))

	expect := func(phase string) {
		t.Helper()
		r.index()
		status, quote := fetch[Status](r, "/v1/status").Ashgrove, fetch[Quote](r, "/v1/quote?direction=deposits&amount=5")
		if status.Phase != phase || status.Successor != next.Ashgrove.Bridge || !quote.Closed || quote.Successor != status.Successor {
			t.Errorf("it should be %s, but the status is %+v and the quote %+v", phase, status, quote)
		}
		if more, err := successor.Step(t.Context(), r.Ashgrove.Tip().Header); more || err != nil {
			t.Errorf("indexing the successor gives %v, %v", more, err)
		}
	}
	r.Must(r.Execute(protocol.Payouts, bridge.Endpoint.PackClose(next.Ashgrove.Bridge)))
	expect("closed")
	r.Must(r.Govern(protocol.Payouts, bridge.Endpoint.PackHandOver(r.endorse(protocol.Ashgrove, old, bridge.Endpoint.PackHandoverDigest()))))
	expect("retired")
	if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/1").Transfer.Explanation; !strings.Contains(got, next.Ashgrove.Bridge.Hex()) {
		t.Errorf("of the inherited debt, it says %q", got)
	}
	r.Issue(audittest.Dollar.PackUnBlacklist(carol))
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: carol, To: next.Ashgrove.Bridge, Data: bridge.Endpoint.PackPayDebt(carol)}))
	payment := r.Ashgrove.Tip().Hash
	r.Ashgrove.Hide = func(log types.Log) bool { return log.Topics[0] == bridge.DebtPaidTopic }
	r.announce()
	if err := r.ledgers[protocol.Ashgrove].follow(t.Context()); !errors.Is(err, index.ErrBadLogs) {
		t.Errorf("a node that hides the payment gives %v", err)
	}
	r.Ashgrove.Hide = nil
	expect("retired")

	// The successor's own debts count towards its total too.
	r.Issue(audittest.Dollar.PackBlacklist(bob))
	status, err := bridge.Bridge{RPC: r.Ashgrove, End: next.Ashgrove}.Status(t.Context(), r.Ashgrove.Tip().Hash)
	r.Must(err)
	parked := protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: bob, Amount: protocol.Unit}
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: next.Ashgrove.Bridge, Data: evmtest.Deliver(next.Route(protocol.Payouts), status.Epoch, status.Consumed(), audittest.Signers, parked)}))
	expect("retired")
	for _, replica := range []*replica{r, away, newReplica(t, r.World)} {
		replica.index()
		if got := fetch[OneTransfer](replica, "/v1/transfers/payouts/0/1").Transfer; got.Stage != transfer.Released || got.Destination.Hash != payment {
			t.Errorf("the successor has paid the debt, and it is %+v", got)
		}
	}
	if health := fetch[Status](r, "/v1/status").Deposits; health.Reason != "closed" {
		t.Errorf("the health is %+v", health)
	}
}

// Bug recovery-38. The successor owes nothing until it has all of the dollars.
func TestADebtIsNotSaidToHavePassedWhileTheDollarsMove(t *testing.T) {
	r := startReplica(t)
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, 3*protocol.Unit)
	r.Brindle.Pass(1)
	r.Relay()
	next, settings := r.contracts, audittest.Settings(protocol.Ashgrove, [3]uint32{2, 3, 4})
	old, creator := r.contracts.Ashgrove.Bridge, common.Address{0xc0}
	next.Ashgrove.Bridge, next.Ashgrove.DeployedAt, settings.Predecessor = crypto.CreateAddress(creator, 0), r.Ashgrove.Tip().Number+1, old
	r.Must(r.Ashgrove.Mine(evmtest.Creation(creator, settings.CreationCode(next.Route(protocol.Deposits)))))
	r.Must(r.Execute(protocol.Payouts, bridge.Endpoint.PackClose(next.Ashgrove.Bridge)))
	r.Ashgrove.LimitTransfers(next.Ashgrove.Token, uint64(audittest.Opening/200))
	store, err := index.Open(t.Context(), t.TempDir()+"/next.db", next)
	r.Must(err)
	defer store.Close()
	successor := index.NewIndexer(store, next, protocol.Ashgrove, ethrpc.NewQuorum(r.Ashgrove))

	call := bridge.Endpoint.PackHandOver(r.endorse(protocol.Ashgrove, old, bridge.Endpoint.PackHandoverDigest()))
	for calls, isOpen := 1, false; !isOpen; calls++ {
		r.Must(r.Govern(protocol.Payouts, call))
		status, err := bridge.Bridge{RPC: r.Ashgrove, End: next.Ashgrove}.Status(t.Context(), r.Ashgrove.Tip().Hash)
		r.Must(err)
		if isOpen = status.InPhase() == bridge.Open; isOpen && calls == 1 {
			t.Fatal("one call has moved everything")
		}
		_, err = successor.Step(t.Context(), r.Ashgrove.Tip().Header)
		r.Must(err)
		for _, replica := range []*replica{r, newReplica(t, r.World)} {
			replica.index()
			got := fetch[OneTransfer](replica, "/v1/transfers/payouts/0/1").Transfer
			if got.Stage != transfer.Owed || !strings.Contains(got.Explanation, next.Ashgrove.Bridge.Hex()) || strings.Contains(got.Explanation, "has passed") != isOpen {
				t.Errorf("after %d calls the successor is %s, and the debt is %s: %s", calls, status.InPhase(), got.Stage, got.Explanation)
			}
		}
	}
}

func TestAnOldScheduleIsNotPassedOffAsCurrent(t *testing.T) {
	r := startReplica(t, defaultAges)
	r.wait(4)
	read := r.Brindle.Tip().Number
	for _, side := range protocol.Sides {
		r.readGovernance(t.Context(), side)
	}
	r.wait(20)
	if got := fetch[Governance](r, "/v1/governance").AsOf; !got.Behind || got.Brindle != read {
		t.Errorf("it was read 20 s ago, at block %d, and is as of %+v", read, got)
	}
}

// Bug recovery-56. Only the newest Vault pays, and a reorg can take back its opening.
func TestACreditorIsSentToTheVaultThatOwesNow(t *testing.T) {
	r := startReplica(t)
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, 3*protocol.Unit)
	r.Brindle.Pass(1)
	r.Relay()
	check := func(want string, vault common.Address) {
		t.Helper()
		for _, replica := range []*replica{r, newReplica(t, r.World)} {
			replica.index()
			if got := fetch[OneTransfer](replica, "/v1/transfers/payouts/0/1").Transfer.Explanation; !strings.Contains(got, want) || !strings.Contains(got, vault.Hex()) {
				t.Errorf("want %q and %s in: %s", want, vault, got)
			}
		}
	}
	call := func(to common.Address, data []byte) {
		r.Must(r.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: to, Data: data}))
	}
	r.Ashgrove.LimitTransfers(r.contracts.Ashgrove.Token, uint64(audittest.Opening/200))
	next, settings := r.contracts, audittest.Settings(protocol.Ashgrove, [3]uint32{2, 3, 4})
	for i := range byte(2) {
		old, creator := next.Ashgrove.Bridge, common.Address{0xc0, i}
		next.Ashgrove.Bridge, settings.Predecessor = crypto.CreateAddress(creator, 0), old
		r.Must(r.Ashgrove.Mine(evmtest.Creation(creator, settings.CreationCode(next.Route(protocol.Deposits)))))
		call(r.Status(protocol.Ashgrove).Governance, bridge.Governance.PackSchedule(old, bridge.Endpoint.PackClose(next.Ashgrove.Bridge)))
		call(old, bridge.Endpoint.PackClose(next.Ashgrove.Bridge))
		handOver := bridge.Endpoint.PackHandOver(r.endorse(protocol.Ashgrove, old, bridge.Endpoint.PackHandoverDigest()))
		for r.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: old, Data: handOver}) == nil {
		}
		check("has passed", next.Ashgrove.Bridge)
		r.Ashgrove.Reorg(1, false)
		if r.Ashgrove.Pass(1); i == 0 {
			check("will pass", next.Ashgrove.Bridge)
		} else {
			check("has passed", old)
		}
		call(old, handOver)
		check("has passed", next.Ashgrove.Bridge)
	}
}
