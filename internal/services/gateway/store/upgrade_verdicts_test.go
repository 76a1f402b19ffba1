package store

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

// The gateway of commit 530cbd75 wrote the rows, and was killed. Its hook held each payment whose key says so.
func TestDeferredPaymentsOfSchema2StayInTheirRoutesAndPayAReferenceOnce(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		location, rows := fresh(), string(ok(os.ReadFile("testdata/deferred2.sql")))
		old := ok(database.Open(location, database.Options{Readers: 1, Writers: 1}))
		if old.IsPostgres {
			rows = strings.ReplaceAll(rows, "X'", `'\x`)
		}
		ok(old.Writer.Exec(old.Adapt("CREATE TABLE gateway_state (version BIGINT PRIMARY KEY, body BYTEA NOT NULL);" + schema + booksSchema + rows)))
		old.Close()
		deployment := protocol.Deployment{
			Ashgrove: protocol.End{ChainID: 7001, Token: common.HexToAddress("0x9d980AAE1B2173e242e6E8ED527463B2E1Bf7B56")},
			Brindle:  protocol.End{ChainID: 7002, Token: common.HexToAddress("0x39BEfc69F7e0Bee2Ee7b0f41286C159E83C72dd0")},
		}
		f := &fixture{TB: t, Store: ok(Open(t.Context(), location, deployment, common.HexToAddress("0x7ab2AFc055cd38C7BF64Bf71A79a9d94be486C8e")))}
		defer f.Close()
		f.is(f.write(f.Context(), func(t *session) error { // Its times must have passed, whatever today's date.
			t.exec("UPDATE gateway_verdicts SET due = 1 WHERE due <> 0")
			t.state.Leases = nil
			return nil
		}), nil)
		f.lead(time.Minute)

		for route, want := range map[Route][]string{Deposits: {"held first"}, Instant: {"held instant"}, SponsoredBurns: {"held order", "later order"}} {
			f.equal(mapped(ok(f.term.Due(f.Context(), route, 10)), func(p Payment) string { return p.Key }), want)
			f.equal(ok(f.Backlog(f.Context())).Routes[route].Deferred, int64(len(want)))
		}
		for key, want := range map[string]payments.Status{
			"paid instant": payments.Succeeded, "held standard twin": payments.Failed, "held instant twin": payments.Failed, "held and cancelled": payments.Cancelled,
		} {
			f.equal([]any{key, f.get(key).Status}, []any{key, want})
		}
		f.pruneAll()
		paid := Submission{Payment: Payment{Key: "paid instant", Route: Instant}}
		f.is(f.accept(paid)[0].Err, ErrConflict)
	})
}
