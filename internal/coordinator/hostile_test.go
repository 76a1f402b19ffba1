package coordinator

import (
	"testing"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
	"trestle.example/trestle/protocol"
)

// The Vault's blocks are far apart, so work piles up between them. The rival delivers only the first of it.
func TestATrickleOnTheVaultNeitherKeepsAStandbyAwayNorDrivesItOff(t *testing.T) {
	w := newWorld(t, protocol.Payouts, true)
	burn := func(want ...string) {
		t.Helper()
		w.mine(1, small)
		w.sign(0, 1, 2)
		w.expect(want...)
	}
	burn()
	burn()
	w.destination.Idle(1)
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Mine()
	w.expect("0: [1 0 0]")

	burn("1: [1 0 0]")
	w.land(true, 3)
	w.destination.Outcomes[w.destination.Sent[0].Hash()] = chain.Outcome{Succeeded: false, Block: 4}
	burn("2: [1 0 0]")
}

// switchable is a source whose node can be changed.
type switchable struct{ chain.Ledger }

func TestTurnsFromANodeThatShowsWhatNobodySigns(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	poisoned := chaintest.New(protocol.Deposits, testRules)
	poisoned.Mine(large, small)
	w.mine(1, small)

	source, options := &switchable{poisoned}, w.courier.options
	options.Source, options.SwitchSource = source, func() { source.Ledger = w.source }
	w.courier = NewCourier(options)
	w.expect()
	w.destination.Idle(3)
	w.expect()
	w.sign(0, 1, 2)
	w.expect("0: [1 0 0]")
}
