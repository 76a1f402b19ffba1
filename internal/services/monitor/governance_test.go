package monitor_test

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

var guardian = evmtest.Key("guardian").Address()

// endorse has the quorum sign the digest that a contract's view returns.
func (w *world) endorse(side protocol.Side, contract common.Address, view []byte) []byte {
	digest := must.Get(bridge.View(w.Context(), w.truth(side).RPC, contract, w.ledgers[side].Tip().Hash, view, vault.UnpackHandoverDigest))
	return evmtest.Sign(digest, quorum...)
}

func TestEveryChangeOfPowerRaisesAnAlert(t *testing.T) {
	t.Parallel()
	propose := func(role uint8, proposer common.Address) func(*world) {
		return func(w *world) {
			until := big.NewInt(w.now.Unix() + 60)
			endorsements := w.endorse(brindle, w.status(brindle).Contracts.Governance, bridge.Governance.PackReplacementDigest(role, robber, until))
			w.govern(brindle, proposer, bridge.Governance.PackProposeReplacement(role, robber, until, endorsements))
		}
	}
	nominate := bridge.Governance.PackNominateAdmin(robber)
	schedule := func(w *world) {
		w.govern(brindle, admin, bridge.Governance.PackSchedule(w.status(brindle).Contracts.Governance, nominate))
	}
	for _, c := range []struct {
		alert, says string
		do          func(*world)
		undoneBy    common.Address
		undo        []byte
	}{
		{monitor.ChangeScheduled, "nominateAdmin", schedule, guardian, bridge.Governance.PackCancelAll()},
		{monitor.AdminNominated, robber.Hex(), func(w *world) { schedule(w); w.govern(brindle, admin, nominate) }, guardian, bridge.Governance.PackCancelAll()},
		{monitor.ReplacementProposed, "the admin", propose(0, guardian), guardian, bridge.Governance.PackWithdrawReplacement(0)},
		{monitor.ReplacementProposed, "the guardian", propose(1, admin), admin, bridge.Governance.PackWithdrawReplacement(1)},
		{monitor.NotAuthorized, "cannot pause", func(w *world) {
			w.govern(brindle, admin, bridge.Governance.PackSetMonitor(pauseKey.Address(), false))
		}, admin, bridge.Governance.PackSetMonitor(pauseKey.Address(), true)},
	} {
		t.Run(c.alert+" "+c.says, func(t *testing.T) {
			w := start(t)
			c.do(w)
			for _, next := range []func(){func() {}, func() { w.wipe(); w.run(time.Second) }} {
				next()
				if !slices.ContainsFunc(w.monitor.Alerts(w.now), func(a monitor.Alert) bool {
					return a.Name == c.alert && a.Ledger == brindle.String() && strings.Contains(a.Text+a.Evidence, c.says)
				}) {
					t.Fatalf("the alerts are %+v", w.monitor.Alerts(w.now))
				}
			}
			w.govern(brindle, c.undoneBy, c.undo)
			w.run(30 * time.Second)
			w.wantCalm()
		})
	}
}

// A stolen admin key refills the schedule in every block, and then leaves one change that matters among the others.
func TestFloodOfTheScheduleRaisesFewAlertsAndHidesNothing(t *testing.T) {
	w := start(t)
	governance, ids := w.status(brindle).Contracts.Governance, map[string]bool{}
	for second := range 65 {
		w.call(brindle, admin, governance, bridge.Governance.PackCancelAll())
		for i := range 63 {
			w.call(brindle, admin, governance, bridge.Governance.PackSchedule(robber, []byte{byte(second), byte(i)}))
		}
		w.run(time.Second)
		for _, alert := range w.monitor.Alerts(w.now) {
			ids[alert.ID] = true
		}
	}
	w.govern(brindle, admin, bridge.Governance.PackSchedule(governance, bridge.Governance.PackSetGuardian(robber)))
	w.run(30 * time.Second)
	alerts := w.monitor.Alerts(w.now)
	if len(ids) != 3 || len(alerts) != 1 || ids[alerts[0].ID] || !strings.Contains(alerts[0].Evidence, "setGuardian") {
		t.Errorf("the flood raised %d alerts, and left %+v", len(ids), alerts)
	}
}

func TestAlertsNameAnExecutorsOwnerAndTheContractOfAChange(t *testing.T) {
	w, creator := start(t), common.Address{0xe}
	executor := bridge.Settings{Admin: robber}.Creation(bridge.AdminPart, bridge.Layout{}, protocol.Leg{})
	w.ledgers[ashgrove].Submit(evmtest.Creation(creator, executor.Input()))
	w.timelocked(ashgrove, w.status(ashgrove).Contracts.Governance, bridge.Governance.PackNominateAdmin(crypto.CreateAddress(creator, 0)))
	w.timelocked(brindle, w.status(brindle).Contracts.Governance, bridge.Governance.PackNominateAdmin(user))
	w.govern(ashgrove, admin, bridge.Governance.PackSchedule(w.ends[ashgrove].Custodian, bridge.Escrow.PackShareLoss(common.Big1, nil)))
	w.govern(brindle, admin, bridge.Governance.PackSchedule(w.ends[brindle].Bridge, minter.PackWindDown()))
	w.run(30 * time.Second)
	said := fmt.Sprint(w.monitor.Alerts(w.now))
	for _, want := range []string{"names " + robber.Hex() + " as its owner", user.Hex() + " (which is no executor)", "shareLoss on the Escrow", "windDown on the Minter"} {
		if !strings.Contains(said, want) {
			t.Errorf("the alerts lack %q: %s", want, said)
		}
	}
}
