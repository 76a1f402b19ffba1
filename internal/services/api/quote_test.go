package api

import (
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAQuoteDoesNotFitWhatTheClientsRefuse(t *testing.T) {
	r := startReplica(t)
	r.index()
	for _, side := range protocol.Sides {
		end, others := audittest.Deployment.End(side), r.Status(side).Contracts
		for _, to := range []common.Address{{}, end.Bridge, end.Token, end.Inbox, end.Custodian, end.Reader, end.Sponsor, others.Governance, others.References, others.Slot} {
			for _, direction := range protocol.Directions {
				if q := fetch[Quote](r, "/v1/quote?amount=5&direction="+string(direction)+"&recipient="+to.Hex()); q.Fits || !*q.RecipientRefused {
					t.Errorf("%s to %s fit", direction, to)
				}
			}
		}
	}
	const deposit = "/v1/quote?amount=5&direction=deposits"
	before := fetch[Quote](r, deposit)
	r.Issue(audittest.Dollar.PackPause())
	r.index()
	if after := fetch[Quote](r, deposit); !before.Fits || after.Fits {
		t.Errorf("fits is %t before the dollar's pause, and %t during it", before.Fits, after.Fits)
	}
}

func TestASmallDepositFitsBesideLargeOnesThatCannotMove(t *testing.T) {
	for name, ahead := range map[string][]protocol.Amount{"alone": nil, "behind two that fit": {26_000 * protocol.Unit, 30_000 * protocol.Unit}} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			r.StallLargeDeposits(alice, ahead...)
			r.index()
			if q := fetch[Quote](r, "/v1/quote?direction=deposits&amount=5"); !q.Fits {
				t.Errorf("the quote is %+v", q)
			}
		})
	}
}

func TestNineLargeDepositsThatFitKeepOutNoSmallOne(t *testing.T) {
	r := startReplica(t)
	r.StallTheTenthLargeDeposit(alice)
	r.index()
	if q := fetch[Quote](r, "/v1/quote?direction=deposits&amount=5"); !q.Fits {
		t.Errorf("the quote is %+v", q)
	}
}

func TestAVoidDepositDoesNotMakeTheOneAheadOfItFit(t *testing.T) {
	r := startReplica(t)
	r.StallBeforeAVoidDeposit(alice)
	r.index()
	if q := fetch[Quote](r, "/v1/quote?direction=deposits&amount=5"); !q.Fits {
		t.Errorf("the quote is %+v", q)
	}
}

func TestAQuoteSaysWhetherTwoRoutesAreConnected(t *testing.T) {
	r := startReplica(t)
	second := evmtest.Deployment(common.Address{0x2d}, 1, audittest.SecondChain)
	r.routes.network = append(r.routes.network, protocol.Route{Name: "cedar", Home: r.route.Home, Deployment: second})
	const onward = "/v1/quote?amount=5&direction=payouts&onward="
	for _, want := range []bool{false, true} {
		if want {
			r.AddRoute()
		}
		r.index()
		if q := fetch[Quote](r, onward+"cedar"); *q.Connected != want || q.Fits != want {
			t.Errorf("connected is %t and fits is %t", *q.Connected, q.Fits)
		}
	}
	for i, call := range []evmtest.Tx{{To: second.Ashgrove.Bridge, Data: bridge.Endpoint.PackCloseDeposits()}, {To: second.Ashgrove.Bridge, Data: bridge.Endpoint.PackPause()}} {
		call.From = audittest.Admin
		r.Do(protocol.Ashgrove, call)
		r.index()
		if q := fetch[Quote](r, onward+"cedar"); q.Fits || !q.Closed || q.Paused != (i == 1) {
			t.Errorf("after call %d to the other route, the quote is %+v", i, q)
		}
	}
	r.refuses(onward+"elm", http.StatusUnprocessableEntity, "the routes are brindle, cedar")
	r.refuses(onward+"brindle", http.StatusUnprocessableEntity, "another route")
}

// Neither of this route's ledgers shows the contracts of another destination.
func TestAnotherDestinationsContractsAreDeadEnds(t *testing.T) {
	r := startReplica(t)
	far := common.Address{0xfa}
	r.routes.network = append(r.routes.network, protocol.Route{Name: "cedar", Deployment: protocol.Deployment{Brindle: protocol.End{Token: far}}})
	r.index()
	if found := fetch[DeadEnds](r, "/v1/dead-ends?addresses="+alice.Hex()+","+far.Hex()).Addresses; !slices.Equal(found, []common.Address{far}) {
		t.Errorf("the dead ends are %v", found)
	}
	if q := fetch[Quote](r, "/v1/quote?amount=5&direction=deposits&recipient="+far.Hex()); q.Fits || !*q.RecipientRefused {
		t.Error("a deposit to its token fits")
	}
}
