package sending

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Half of the backing is lost, and later half of the rest.
func TestAWindDownShowsWhatEachPayoutReallySent(t *testing.T) {
	w, other := audittest.New(t, enginetest.Sender), common.Address{8}
	end := w.Deployment.Ashgrove
	loseHalf := func() {
		w.Ashgrove.Pass(1)
		held := must.Get(inMemory(w).Balance(t.Context(), end.Custodian)).Ashgrove.Tokens
		w.Ashgrove.SetBalance(end.Token, end.Custodian, uint64(held/2))
	}
	w.Send(protocol.Payouts, enginetest.Sender, other, 8*enginetest.Dollar)
	enginetest.ParkBurns(w, 8)
	w.Send(protocol.Deposits, enginetest.Sender, other, 8*enginetest.Dollar)
	w.WindDown()
	if got := statusOf(t, w, protocol.Deposits, 1); got.Reason != transfer.ForWindDown {
		t.Errorf("the deposit waits for %q", got.Reason)
	}
	for range 2 {
		w.OnBoth(bridge.Endpoint.PackPause())
		loseHalf()
		w.ShareLoss()
		w.Resume()
		w.Relay()
		w.Send(protocol.Payouts, enginetest.Sender, other, 8*enginetest.Dollar)
		w.Relay()
	}
	enginetest.PayCreditor(w)

	check := func(hidden string) {
		for i, want := range []*protocol.Amount{nil, new(2 * enginetest.Dollar), new(4 * enginetest.Dollar), new(4 * enginetest.Dollar), new(2 * enginetest.Dollar)} {
			got, err := inMemory(w).StatusOf(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: uint64(i + 1)})
			if (hidden == "" || err == nil) && (got.Stage != transfer.Released || got.Amount != 8*enginetest.Dollar || !reflect.DeepEqual(got.PaidOut, want)) {
				t.Errorf("without %q, payout %d is %s and paid out %v: %v", hidden, i+1, got.Stage, got.PaidOut, err)
			}
		}
	}
	check("")
	enginetest.EachLogHidden(w.Ashgrove, check)
	c := inMemory(w)
	if got := must.Get(c.Balance(t.Context(), other)).Ashgrove.Tokens + balanceOf(t, w).Ashgrove.Tokens; got != 16*enginetest.Dollar {
		t.Errorf("the four burns really paid %s", got)
	}
	if got := statusOf(t, w, protocol.Deposits, 1); got.Stage != transfer.Refunded || *got.PaidOut != 4*enginetest.Dollar {
		t.Errorf("the deposit is %+v", got)
	}
	if got := must.Get(c.Balance(t.Context(), enginetest.Sender)); *got.Worth != got.Brindle.Tokens/4 {
		t.Errorf("%s is said to be worth %s", got.Brindle.Tokens, got.Worth)
	}
	if got := must.Get(c.Quote(t.Context(), protocol.Payouts, 8*enginetest.Dollar)); !got.Fits || *got.PaidOut != 2*enginetest.Dollar {
		t.Errorf("a burn's quote is %+v", got)
	}
	err := c.preflight(t.Context(), must.Get(c.Ledgers[protocol.Ashgrove].Look(t.Context())), &payment{from: enginetest.Sender, orders: []Order{Deposit(other, enginetest.Dollar, "r")}})
	if !errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), "winding down") {
		t.Errorf("a deposit gave %v", err)
	}
}
