package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// govern sends a call from the admin to a ledger's Governance.
func (r *replica) govern(side protocol.Side, call []byte) {
	r.t.Helper()
	r.Must(r.Source(side.Outbound()).Mine(evmtest.Tx{From: audittest.Admin, To: r.Status(side).Contracts.Governance, Data: call}))
}

// amend schedules and executes a timelocked call of a ledger's Governance.
func (r *replica) amend(side protocol.Side, call []byte) {
	r.t.Helper()
	r.govern(side, bridge.Governance.PackSchedule(r.Status(side).Contracts.Governance, call))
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
	r.Must(r.Govern(protocol.Deposits, bridge.Inbox.PackLowerCaps(
		bridge.PackCaps(protocol.CapLimits{Daily: daily * protocol.Unit, Burst: burst * protocol.Unit, Refill: 40 * time.Second}))))
}

func TestEveryPendingChangeIsShown(t *testing.T) {
	r := startReplica(t)
	contracts := r.Status(protocol.Brindle)
	r.amend(protocol.Brindle, bridge.Governance.PackNominateAdmin(carol))
	r.govern(protocol.Brindle, bridge.Governance.PackSchedule(r.contracts.Brindle.Inbox, bridge.Inbox.PackSetCaps(bridge.PackCaps(protocol.DefaultCaps[protocol.Brindle]))))
	r.govern(protocol.Brindle, bridge.Governance.PackSchedule(contracts.Contracts.Governance, bridge.Governance.PackSetSigners([]common.Address{{19: 1}}, 3)))
	r.govern(protocol.Brindle, bridge.Governance.PackSchedule(bob, []byte{1, 2, 3, 4, 5}))

	endorsements := r.endorse(protocol.Brindle, contracts.Contracts.Governance, bridge.Governance.PackReplacementDigest(1, bob, common.MaxHash.Big()))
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
	expect("inbox setCaps", "governance setSigners", " 0x01020304")
	r.Brindle.Hide = nil
	expect("inbox setCaps daily=2000000000 burst=5000000 refillSeconds=5",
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
