package api

import (
	"errors"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// move deploys a successor, restarts the replica with its file, and hands over on these ledgers.
func (r *replica) move(sides ...protocol.Side) *replica {
	r.Move(sides...)
	vault := r.World.Deployment.Ashgrove
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: vault.Token, Data: audittest.Dollar.PackApprove(vault.Bridge, common.MaxHash.Big())}))
	return r.restart()
}

func TestOneIndexCarriesOnAcrossMoves(t *testing.T) {
	eachDatabase(t, func(t *testing.T, r *replica) {
		to := newReceiver(t)
		r.parkBurn(3)
		r.deposit(alice, bob, 5)
		r.index()
		r.call(to).tell().save()
		for i := range protocol.Amount(2) {
			old := r.contracts.Ashgrove.Bridge
			r = r.move(protocol.Brindle)
			expect := func(endpoint, successor common.Address) {
				t.Helper()
				r.index()
				end, status := fetch[Deployment](r, "/v1/deployment").Ashgrove, fetch[Status](r, "/v1/status").Ashgrove
				quote := fetch[Quote](r, "/v1/quote?direction=deposits&amount=5")
				if end.Endpoint != endpoint || end.Earlier[i] != old || status.Phase != "open" || status.Successor != successor || !quote.Fits {
					t.Errorf("the end is %+v, the status %+v and the quote %+v", end, status, quote)
				}
			}
			expect(old, r.contracts.Ashgrove.Bridge)
			r.HandOver(protocol.Ashgrove)
			expect(r.contracts.Ashgrove.Bridge, common.Address{})
			r.Ashgrove.Reorg(1, false)
			expect(old, r.contracts.Ashgrove.Bridge)
			r.HandOver(protocol.Ashgrove)
			r.deposit(alice, bob, 6+i)
		}
		r.Relay()
		r.payCarol()
		r.Ashgrove.Pass(4)
		r.Brindle.Pass(4)
		for _, r := range []*replica{r, newReplica(t, r.World)} {
			r.expectBurns(transfer.Released)
			r.call(to).tell()
			to.expect("sent 3", "delivered 3", "final 3", "delivered 3", "final 3",
				"sent 5", "delivered 5", "final 5", "sent 6", "delivered 6", "final 6", "sent 7", "delivered 7", "final 7")
		}
	})
}

func TestAReplicaWithAnOutdatedFileSaysSoAndLosesNothing(t *testing.T) {
	r := startReplica(t)
	r.index()
	r.Move(protocol.Brindle, protocol.Ashgrove)
	r.parkBurn(3)
	r.announce()
	if err := r.ledgers[protocol.Brindle].follow(t.Context()); !errors.Is(err, bridge.ErrMoved) {
		t.Errorf("following gives %v", err)
	}
	r.refuses("/v1/transfers/payouts/0/1", http.StatusServiceUnavailable, "needs the new deployment file")
	r.restart().expectBurns(transfer.Owed)
}
