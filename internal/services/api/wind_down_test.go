package api

import (
	"fmt"
	"testing"

	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// One burn is paid, and half of another's debt. Then half of the Escrow's dollars are lost.
func TestAWindDownShowsItsRatioAndWhatEachPayoutSent(t *testing.T) {
	eachDatabase(t, func(t *testing.T, r *replica) {
		burn(r.World, 20)
		r.parkBurn(40)
		r.payPart(20)
		const claims = 2*audittest.Opening - 40*protocol.Unit
		r.deposit(alice, bob, 6)
		r.Ashgrove.Pass(1)
		r.Ashgrove.SetBalance(r.contracts.Ashgrove.Token, r.contracts.Ashgrove.Custodian, uint64(claims/2+3*protocol.Unit))
		r.index()
		if now := fetch[Reserves](r, "/v1/reserves").Now; 2*now.Held != now.Booked || now.Supply != now.BookedSupply || now.Ratio != nil {
			t.Errorf("after the loss, the reserves are %+v", now)
		}

		r.WindDown()
		r.Ashgrove.Pass(4)
		r.Brindle.Pass(4)
		r.index()
		if got := fetch[OneTransfer](r, "/v1/transfers/deposits/0/1").Transfer; got.Reason != transfer.ForWindDown {
			t.Errorf("the deposit waits for %q", got.Reason)
		}
		r.ShareLoss()
		r.Resume()
		burn(r.World, 8)
		r.Relay()
		r.payCarol()
		r.Brindle.Pass(1)
		for _, r := range []*replica{r, newReplica(t, r.World)} {
			r.index()
			for id, want := range map[string]string{
				"payouts/0/1": "released <nil>", "payouts/0/2": "released 30", "payouts/0/3": "released 4", "deposits/0/1": "refunded 3",
			} {
				if got := fetch[OneTransfer](r, "/v1/transfers/"+id).Transfer; fmt.Sprintf("%s %v", got.Stage, got.PaidOut) != want {
					t.Errorf("%s is %s with %v paid out, and should be %s", id, got.Stage, got.PaidOut, want)
				}
			}
		}
		if paid := r.dollarsOf(carol); paid != 30*protocol.Unit {
			t.Errorf("carol has %s", paid)
		}
		status, now := fetch[Status](r, "/v1/status"), fetch[Reserves](r, "/v1/reserves").Now
		if !status.WindingDown || 2*status.Ratio.Assets != status.Ratio.Claims || *now.Ratio != *status.Ratio || 2*now.Backing != now.Supply || now.Held != now.Booked {
			t.Errorf("the status is %+v, and the reserves are %+v", status, now)
		}
		if q := fetch[Quote](r, "/v1/quote?direction=payouts&amount=5"); !q.Fits || *q.Ratio != *status.Ratio {
			t.Errorf("the quote of an exit is %+v", q)
		}
	})
}
