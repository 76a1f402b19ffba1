package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

// load gives an empty database the tables of an older schema, and the rows that a gateway of that schema wrote.
func load(location, name string, schema int) {
	old := ok(database.Open(location, database.Options{}))
	defer old.Close()
	statements, rows := "CREATE TABLE gateway_state (version BIGINT PRIMARY KEY, body BYTEA NOT NULL);", string(ok(os.ReadFile("testdata/"+name)))
	for _, step := range migrations[:schema] {
		if statements += step.statements + ";"; old.IsPostgres {
			statements += step.postgresOnly + ";"
		}
	}
	if old.IsPostgres {
		if rows = strings.ReplaceAll(rows, "X'", `'\x`); strings.Contains(statements, "gateway_origin") {
			statements += setOrigin + ";"
		}
	}
	if strings.Contains(rows, "gateway1_state") {
		for statement := range strings.SplitSeq(statements, ";") {
			if !sharedTables.MatchString(statement) {
				statements += (&Store{number: 1}).rename(statement) + ";"
			}
		}
		statements += "DELETE FROM gateway_routes;"
	}
	ok(old.Writer.Exec(old.Adapt(statements + rows)))
}

// The lab's gateway wrote the rows.
var (
	labDeployment = protocol.Deployment{
		Ashgrove: protocol.End{ChainID: 7001, Token: common.HexToAddress("0x9d980AAE1B2173e242e6E8ED527463B2E1Bf7B56")},
		Brindle:  protocol.End{ChainID: 7002, Token: common.HexToAddress("0x39BEfc69F7e0Bee2Ee7b0f41286C159E83C72dd0")},
	}
	labCedar = protocol.Route{Name: "cedar", Deployment: protocol.Deployment{
		Ashgrove: labDeployment.Ashgrove, Brindle: protocol.End{ChainID: 7003, Token: common.HexToAddress("0xf1ccc98B91b7A4076E489d04C871Ee5328b7f478")},
	}}
	// labTreasuries are those of the first route, by schema.
	labTreasuries  = map[int]common.Address{12: labTreasury, 13: common.HexToAddress("0xa35bfD661F093b2231D02F733b1BA6A7F094981c")}
	labTreasury    = common.HexToAddress("0x7ab2AFc055cd38C7BF64Bf71A79a9d94be486C8e")
	cedarsTreasury = common.HexToAddress("0xaC9C2aa18883bC56677aF877e978BB26a4a6E4F8")
)

func openLoaded(t *testing.T, location string) (*Store, error) {
	return Open(t.Context(), location, labDeployment, labTreasury)
}

func labRequest(key string, dollars protocol.Amount) Submission {
	one := deposit(key)
	one.Request.Recipient, one.Request.Amount = common.Address{0: 0xee, 19: 1}, dollars*protocol.Unit
	return one
}

// The gateway of release 0.3.0 wrote the rows, gave these IDs, and was killed.
func TestADatabaseOfSchema12OpensWhole(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		location := fresh()
		load(location, "schema12.sql", 12)
		f := &fixture{TB: t, Store: ok(openLoaded(t, location))}
		defer f.Close()
		f.equal(ok(f.NeedsRecovery(t.Context())), "")
		for i, want := range []struct {
			key, id string
			status  payments.Status
		}{
			{"pruned", "pay_981101248b7482f6bfb7558281374a54", payments.Succeeded}, {"paid", "pay_c08a4c4664c56f586d78c2f5dd96a862", payments.Succeeded},
			{"sent", "pay_98573571fce29c1426f01c15aa80f76a", payments.Sent}, {"last", "pay_c2306735c6c8270cee59d7568b63a184", payments.Queued},
		} {
			got := f.accept(labRequest(want.key, protocol.Amount(10*(i+1))))[0]
			f.equal([]any{got.IsRepeat, got.Payment.ID, got.Payment.Status}, []any{true, want.id, want.status})
		}
		f.equal(f.accept(labRequest("refused", 1))[0].Err != nil, true)
		f.is(f.accept(labRequest("new", 1))[0].Err, nil)
		written := time.Date(2027, 1, 10, 4, 54, 0, 0, time.UTC)
		f.equal(len(ok(f.List(t.Context(), Filter{From: written, Before: written.Add(70 * time.Second)})).Payments), 3)
		f.is(f.CheckWhole(t.Context()), nil)

		if f.db.IsPostgres { // Its old keys get their second records.
			f.is(f.Prune(t.Context(), 100*365*day), nil)
			ok(f.db.Writer.Exec("DELETE FROM gateway_keys; DELETE FROM gateway_payments"))
			for _, key := range []string{"pruned", "paid", "last"} {
				f.hasMetDamage.Store(false)
				f.is(errOf(f.GetByKey(t.Context(), "", key)), errCorrupt)
			}
		}
	})
}

// The gateway of release 0.4.0 wrote the rows of two routes, gave these IDs, and was killed with an arrival on each.
func TestADatabaseOfSchema13OpensWhole(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		ctx, location, first := t.Context(), fresh(), protocol.OnlyRoute(labDeployment)
		load(location, "schema13.sql", 13)
		f := &fixture{TB: t}
		f.is(errOf(OpenRoute(ctx, location, first, testTreasury)), ErrForeign)
		f.is(errOf(OpenRoute(ctx, location, labCedar, testTreasury)), ErrForeign)
		f.is(errOf(OpenCurrent(ctx, location, first, labTreasuries[13])), ErrOlder) // Neither stranger has migrated it.

		f.Store = ok(OpenRoute(ctx, location, first, labTreasuries[13]))
		defer f.Close()
		f.equal(len(ok(f.Events(ctx, 0, 100))), 9) // A route that nobody serves has been migrated too.
		f.is(f.CheckWhole(ctx), nil)
		cedar := &fixture{TB: t, Store: ok(f.Route(ctx, labCedar, cedarsTreasury))}
		for _, want := range []struct {
			on      *fixture
			key, id string
			dollars protocol.Amount
			status  payments.Status
		}{
			{f, "pruned", "pay_981101248b7482f6bfb7558281374a54", 10, payments.Succeeded},
			{f, "paid", "pay_c08a4c4664c56f586d78c2f5dd96a862", 20, payments.Succeeded},
			{f, "sent", "pay_98573571fce29c1426f01c15aa80f76a", 30, payments.Sent},
			{f, "fast", "pay_46b2c4d020df495db170c6c2e5c07125", 32, payments.Sent},
			{f, "last", "pay_c2306735c6c8270cee59d7568b63a184", 40, payments.Queued},
			{cedar, "paid on cedar", "pay_3f766fa7f79d74381392b22642900509", 21, payments.Succeeded},
			{cedar, "sent on cedar", "pay_5c285c82c3812d8c446c4ca857e24919", 31, payments.Sent},
			{cedar, "last on cedar", "pay_573a1438dc22b380ae81dfa83c8654f0", 41, payments.Queued},
		} {
			again := labRequest(want.key, want.dollars)
			if want.key == "fast" {
				again.Request.Speed, again.Request.FillFeeBps = payments.Fast, 5
			}
			got := want.on.accept(again)[0]
			f.equal([]any{got.Err, got.IsRepeat, got.Payment.ID, got.Payment.Status}, []any{nil, true, want.id, want.status})
		}
		f.is(f.accept(labRequest("refused", 1))[0].Err, payments.InvalidRequest)
		f.is(f.accept(labRequest("new", 1))[0].Err, nil)
		f.equal([]string{ok(f.NeedsRecovery(ctx)), ok(cedar.NeedsRecovery(ctx))}, []string{"", ""})
	})
}

func TestAFileOfSchema12WithADamagedIndexIsRefused(t *testing.T) {
	t.Parallel()
	path, id := filepath.Join(t.TempDir(), "gateway.db"), IDOf("paid")
	load(path, "schema12.sql", 12)
	flip(path, leafOfIndex, id[:7])
	(&fixture{TB: t}).is(errOf(openLoaded(t, path)), ErrForeign)
}

const leafOfIndex, leafOfTable = 0x0a, 0x0d

// flip flips a bit of some bytes, in the pages of one kind of an SQLite file.
func flip(path string, kind byte, entry []byte) {
	const size = 4096
	file := ok(os.ReadFile(path))
	for page := range slices.Chunk(file, size) {
		if at := bytes.LastIndex(page, entry); at >= 0 && page[0] == kind {
			page[at+len(entry)-1] ^= 1
		}
	}
	ok(0, os.WriteFile(path, file, 0o600))
}

// downgrade gives the first tables the columns of an older schema, and the state its number and some of its fields.
func (f *fixture) downgrade(schema int, fields map[string]any, more func(*session)) {
	f.is(f.catchUp(f.Context()), nil)
	f.is(f.locked(f.Context(), func(t *session) error {
		f.is(loadStates(t), nil)
		t.state.Schema, t.state.Logged, t.state.EventRows = schema, [indexCount]int64{}, 0
		old := map[string]json.RawMessage{}
		f.is(errors.Join(json.Unmarshal(ok(json.Marshal(t.state)), &old), json.Unmarshal(ok(json.Marshal(fields)), &old)), nil)
		t.exec("UPDATE gateway_state SET body = $1", ok(json.Marshal(old)))
		t.exec("ALTER TABLE gateway_state DROP COLUMN arrivals")
		t.exec("ALTER TABLE gateway_events DROP COLUMN previous")
		t.exec("ALTER TABLE gateway_events DROP COLUMN accounts")
		t.exec("ALTER TABLE gateway_events DROP COLUMN ordinal")
		t.exec("DROP INDEX gateway_verdicts_by_route")
		t.exec("ALTER TABLE gateway_verdicts DROP COLUMN account")
		t.exec("CREATE INDEX gateway_verdicts_by_route ON gateway_verdicts (route, due) WHERE due <> 0")
		more(t)
		return nil
	}), nil)
}
