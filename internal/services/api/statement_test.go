package api

import (
	"fmt"
	"math/big"
	"net/http"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// nextSecond is after every block so far.
func (r *replica) nextSecond() string {
	return index.Clock(max(r.Ashgrove.Tip().Time, r.Brindle.Tip().Time) + 1).Format(time.RFC3339)
}

// alicesDay has her deposit 10 dollars, be sent 4, give away 3, and pay 2 instantly. It returns the path of that statement.
func (r *replica) alicesDay() string {
	r.deposit(alice, alice, 50)
	r.Relay()
	from := r.nextSecond()
	r.deposit(alice, bob, 10)
	r.deposit(bob, alice, 4)
	r.Relay()
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: r.contracts.Ashgrove.Token, Data: audittest.Dollar.PackTransfer(carol, big.NewInt(3e6))}))
	instant := bindings.Batch{Groups: []bindings.Group{{Payments: protocol.AppendPayment(nil, carol, 2*protocol.Unit)}}}
	r.Must(r.Brindle.Mine(evmtest.Tx{From: alice, To: r.contracts.Brindle.Bridge, Data: bridge.Minter.PackPayMany(instant)}))
	path := fmt.Sprintf("/v1/statement?address=%s&from=%s&to=%s", alice, from, r.nextSecond())
	if r.index(); fetch[Statement](r, path).Final {
		r.t.Error("a statement is final before its period has ended")
	}
	r.deposit(alice, alice, 7)
	r.Relay()
	r.wait(20)
	return path
}

func (r *replica) check(statement transfer.Statement, side protocol.Side) books.Evidence {
	evidence, err := books.Check(r.t.Context(), r.End(side), side, &statement)
	r.Must(err)
	return evidence
}

func TestAStatementShowsWhatMovedOutsideTheBridgeWithOrWithoutOldState(t *testing.T) {
	r := startReplica(t)
	path := r.alicesDay()
	whole := fetch[transfer.Statement](r, path)
	for side, outside := range []protocol.Amount{3 * protocol.Unit, 2 * protocol.Unit} {
		side := protocol.Side(side)
		book, evidence := whole.Book(side), r.check(whole, side)
		if !whole.Final || *book.Outside != -transfer.Difference(outside) || evidence.Other != (books.Moved{Out: outside}) ||
			evidence.IsDerived || evidence.Mismatches != nil || (side == protocol.Brindle) != (evidence.Instant == outside) {
			t.Errorf("%s has %+v, and its events %+v", side, book, evidence)
		}

		r.nodes[side].KeepsStates = 4
		pruned := fetch[transfer.Statement](r, path)
		lacking, derived := pruned.Book(side), r.check(pruned, side)
		if lacking.Flows != book.Flows || lacking.Opening.Amount != nil || lacking.Outside != nil || !strings.Contains(lacking.Closing.Missing, "archive node") {
			t.Errorf("without old state, %s has %+v", side, lacking)
		}
		if !derived.IsDerived || derived.Opening != *book.Opening.Amount || derived.Closing != *book.Closing.Amount || derived.Mismatches != nil {
			t.Errorf("without old state, the events of %s give %+v", side, derived)
		}

		lacking.Sent.Amount++ // The two errors cancel out in the balance.
		lacking.Received.Amount++
		if found := r.check(pruned, side).Mismatches; len(found) != 2 {
			t.Errorf("the check of a false statement finds %q", found)
		}
	}
}

func TestAStatementKeepsToTheNodeRate(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Limits.NodeRate = 1 })
	path := r.alicesDay()
	r.limiter.nodes.SetLimit(0)
	r.limiter.nodes.SetBurst(0)
	if got := fetch[Statement](r, path).Ashgrove; got.Sent.Amount != 10*protocol.Unit || got.Outside != nil || !strings.Contains(got.Opening.Missing, "node_rate") {
		t.Errorf("it is %+v", got)
	}
}

func TestNoStatementOrExportReachesBeyondTheRetention(t *testing.T) {
	r := startReplica(t, withRetention)
	path := r.alicesDay()
	r.parkBurn(3)
	r.outlive()
	for _, path := range []string{path, "/v1/transfers.csv", "/v1/transfers.csv?stage=minted"} {
		r.refuses(path, http.StatusGone, "beyond this replica's retention")
	}
	since := r.prunedBefore().Format(time.RFC3339)
	if got := fetch[Statement](r, fmt.Sprintf("/v1/statement?address=%s&from=%s&to=9999-01-01", carol, since)).Ashgrove; got.Debt.Opening != 3*protocol.Unit {
		t.Errorf("a debt from before the retention shows as %+v", got.Debt)
	}
	if owed, recent := r.exported("/v1/transfers.csv?stage=owed"), r.exported("/v1/transfers.csv?from="+since); len(owed) != 1 || len(recent) != 0 {
		t.Errorf("the exports have %v and %v", owed, recent)
	}
}

// The replica is new, so it knows none of the idle blocks around the period's start. They came at an uneven pace.
func TestAStatementsSearchForABlockGoesOnWhereTheNodeRateStoppedIt(t *testing.T) {
	world := newWorld(t)
	world.Ashgrove.Pass(100)
	want := world.Ashgrove.Tip()
	world.Ashgrove.Pass(100)
	world.Ashgrove.Wait(1_000_000)
	world.Ashgrove.Pass(100)
	r := newReplica(t, world, func(c *Config) { c.Limits.NodeRate = 8 })
	r.wait(2)
	path := fmt.Sprintf("/v1/statement?address=%s&from=%s&to=9999-01-01", alice, index.Clock(want.Time+1).Format(time.RFC3339))
	var got transfer.Balance
	for range 40 {
		r.limiter = newLimiter(r.limiter.Limits) // As after a rest.
		if got = fetch[Statement](r, path).Ashgrove.Opening; got.Missing == "" {
			break
		}
	}
	if got.Amount == nil || *got.Block != want.Number {
		t.Errorf("the opening balance should be of block %d, and is %+v", want.Number, got)
	}
}
