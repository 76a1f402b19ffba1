package store

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// withKeys leaves the key "1" pruned, and "2" stored.
func (f *fixture) withKeys() {
	f.pay(1, 1)
	f.pruneAll()
	f.deposits(2, 2)
	f.is(errOf(f.Get(f.Context(), IDOf("1"))), ErrForgotten)
}

// expectStop repeats a key whose record is damaged.
func (f *fixture) expectStop(one Submission) {
	f.Helper()
	f.is(errOf(f.Accept(f.Context(), []Submission{one})), errCorrupt)
	f.expectProof()
}

// expectProof is for a gateway that has met damage. It has stopped, and no check puts it back into service.
func (f *fixture) expectProof() {
	f.Helper()
	f.is(f.tryAccept("new"), ErrStale)
	f.is(f.CheckWhole(f.Context()), ErrForeign)
}

func TestNoFlippedBitOfAKeyInAFileRepeatsAPayment(t *testing.T) {
	t.Parallel()
	stored, pruned := IDOf("2"), IDOf("1")
	for key, damage := range map[string]func(path string){
		"2": func(path string) { flip(path, leafOfIndex, stored[:7]) }, "1": func(path string) { flip(path, leafOfTable, append([]byte{0}, pruned[8:]...)) },
	} {
		f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
		f.withKeys()
		f.Close()
		damage(f.location)
		f = replicaOf(t, f.location)
		f.expectStop(deposit(key))
		f.is(f.CheckWhole(t.Context()), ErrForeign)
	}
}

func TestNoDamagedPageOfPostgresRepeatsAPayment(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		relation, key string
		damage        func(page []byte, id ID)
	}{
		{"gateway_payments_by_id", "2", flipID}, {"gateway_keys_pkey", "1", flipID},
		{"gateway_payments", "2", zeroPage}, {"gateway_keys", "1", zeroPage},
	} {
		t.Run(c.relation, func(t *testing.T) {
			t.Parallel()
			server := databasetest.NewServer(t, "fsync=off")
			f := replicaOf(t, server.URL("postgres")).lead(time.Minute)
			f.withKeys()
			other := replicaOf(t, f.location)
			var path string
			f.is(f.db.Reader.QueryRow("SELECT pg_relation_filepath($1)", c.relation).Scan(&path), nil)
			ok(f.db.Writer.Exec("CHECKPOINT"))
			server.Crash()
			file := ok(os.ReadFile(filepath.Join(server.Data(), path)))
			c.damage(file[len(file)-8192:], IDOf(c.key))
			f.is(os.WriteFile(filepath.Join(server.Data(), path), file, 0o600), nil)
			server.Start("fsync=off")
			f.db.Reconnect()
			other.db.Reconnect()

			f.expectStop(deposit(c.key))
			f.is(errOf(f.GetByKey(t.Context(), "", c.key)), ErrStale)
			f.is(f.term.Renew(t.Context()), nil)
			f.is(other.tryAccept("new"), ErrStale)
		})
	}
}

// flipID flips a bit of a key's entry in an index, whose numbers are little-endian.
func flipID(page []byte, id ID) { page[bytes.Index(page, []byte{id[3], id[2], id[1], id[0]})] ^= 1 }

func zeroPage(page []byte, _ ID) { clear(page) }

func TestAnOldVersionOfAPageThatComesBackIsNotPaidAgain(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
	f.deposits(1, 2)
	ok(f.db.Writer.Exec("CREATE TABLE old AS SELECT * FROM gateway_pages"))
	b := f.seal(Deposits, 1)
	f.record(b, payments.Succeeded, b.Members)
	ok(f.db.Writer.Exec(`ALTER TABLE gateway_pages DROP CONSTRAINT gateway_pages_pkey, REPLICA IDENTITY FULL; INSERT INTO gateway_pages SELECT * FROM old`))
	f.is(errOf(f.term.Queued(t.Context(), Deposits, 2)), errCorrupt)
	f.expectProof()
}

func TestAPaidPaymentIsNotSealedAgainIfADiskDropsTheWriteOfItsStatus(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 2)
		f.is(f.term.Carried(f.Context(), f.seal(Deposits, 1).Number, []int64{1}), nil)
		again := f.plan(Deposits, 1)
		ok(f.db.Writer.Exec("CREATE TABLE old AS SELECT * FROM gateway_pages"))
		b := f.seal(Deposits, 1)
		f.record(b, payments.Succeeded, b.Members)
		ok(f.db.Writer.Exec("DELETE FROM gateway_pages; INSERT INTO gateway_pages SELECT * FROM old"))
		again.Link.Previous = b.Link.Hash()
		f.is(f.trySeal(again), ErrStale)
		f.equal(ok(f.NeedsRecovery(f.Context())), isDamaged)
		f.expectProof()
	})
}

func TestAKeyThatWasRefusedOrRecoveredIsMissedIfItsRowIsHidden(t *testing.T) {
	one := deposit("key")
	one.ID = IDOf(one.Key)
	for table, store := range map[string]func(*fixture){
		"gateway_refusals": func(f *fixture) {
			refused := one
			refused.Daily.Amount = 1
			f.is(f.accept(refused)[0].Err, ErrLimit)
		},
		"gateway_found": func(f *fixture) {
			f.is(f.write(f.Context(), func(t *session) error {
				t.state.FoundAt = t.now
				t.addFound("gateway_found", []Found{{Likeness: one.likeness()}})
				return nil
			}), nil)
		},
	} {
		f := replicaOf(t, databasetest.Postgres(t))
		store(f)
		ok(f.db.Writer.Exec("DELETE FROM " + table))
		f.expectStop(one)
	}
}

func TestABackupNeitherCopiesDamageNorHidesItsOwn(t *testing.T) {
	t.Parallel()
	folder, pruned := t.TempDir(), IDOf("1")
	f := replicaOf(t, filepath.Join(folder, "gateway.db")).lead(time.Minute)
	f.withKeys()
	whole, damaged := filepath.Join(folder, "whole.db"), filepath.Join(folder, "damaged.db")
	for _, path := range []string{whole, damaged} {
		f.is(f.BackUp(t.Context(), path), nil)
	}
	f.is(f.BackUp(t.Context(), whole), os.ErrExist)
	f.Close()
	for _, path := range []string{f.location, damaged} {
		flip(path, leafOfTable, append([]byte{0}, pruned[8:]...))
	}

	restored := replicaOf(t, whole)
	f.is(restored.CheckWhole(t.Context()), nil)
	f.equal(ok(restored.NeedsRecovery(t.Context())), isCopy)
	f.is(replicaOf(t, damaged).CheckWhole(t.Context()), ErrForeign)
	f = replicaOf(t, f.location)
	f.is(f.BackUp(t.Context(), filepath.Join(folder, "next.db")), errCorrupt)
	f.is(errOf(os.Stat(filepath.Join(folder, "next.db"))), os.ErrNotExist)
	f.is(f.tryAccept("new"), ErrStale)
}

func TestADamagedLogOfACrashedGatewayLosesNothingUnnoticed(t *testing.T) {
	t.Parallel()
	f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
	for _, key := range []string{"first", "the damaged one", "later", "last"} {
		f.is(f.tryAccept(key), nil)
	}
	file, log := ok(os.ReadFile(f.location)), ok(os.ReadFile(f.db.LogPath))
	f.Close()
	log[bytes.Index(log, []byte("the damaged one"))] ^= 1
	f.is(os.WriteFile(f.location, file, 0o600), nil)
	f.is(os.WriteFile(f.db.LogPath, log, 0o600), nil)
	f.is(errOf(f.inspect()), ErrForeign)
	f.is(errOf(Open(t.Context(), f.location, protocol.Deployment{}, testTreasury)), ErrForeign)
}

// A disk drops a write, so a page of the keys' index is an older one with a right checksum.
func TestAnOlderPageOfAFileRepeatsNoPayment(t *testing.T) {
	t.Parallel()
	const size = 4096
	f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db"))
	f.deposits(1, 1)
	var page int
	f.is(f.db.Reader.QueryRow("SELECT rootpage - 1 FROM sqlite_schema WHERE name = 'gateway_payments_by_id'").Scan(&page), nil)
	f.Close()
	older := ok(os.ReadFile(f.location))
	f = replicaOf(t, f.location)
	f.deposits(2, 2)
	f.Close()
	file := ok(os.ReadFile(f.location))
	copy(file[page*size:][:size], older[page*size:])
	f.is(os.WriteFile(f.location, file, 0o600), nil)
	replicaOf(t, f.location).expectStop(deposit("2"))
}

func TestADamagedPageOfAnyOfPostgreSQLsIndexesFailsTheProof(t *testing.T) {
	t.Parallel()
	server := databasetest.NewServer(t, "fsync=off")
	f := replicaOf(t, server.URL("postgres"))
	f.deposits(1, 1)
	ok(f.db.Writer.Exec("UPDATE gateway_payments SET claim = 7, reference = 7"))
	for _, index := range []string{"gateway_payments_by_claim", "gateway_payments_by_reference"} {
		var path string
		f.is(f.db.Reader.QueryRow("SELECT pg_relation_filepath($1::text)", index).Scan(&path), nil)
		path = filepath.Join(server.Data(), path)
		ok(f.db.Writer.Exec("CHECKPOINT"))
		f.Close()
		server.Crash()
		whole := ok(os.ReadFile(path))
		f.is(os.WriteFile(path, slices.Concat(whole[:8192], bytes.Repeat([]byte{1}, len(whole)-8192)), 0o600), nil)
		server.Start("fsync=off")
		f = replicaOf(t, server.URL("postgres"))
		f.equal(database.IsCorrupt(f.checkPages(t.Context())), true)
		ok(f.db.Writer.Exec("REINDEX INDEX " + index))
		f.is(f.checkPages(t.Context()), nil)
	}
}

func TestAHiddenStatusStopsTheGateway(t *testing.T) {
	get := func(f *fixture) error { return errOf(f.Get(f.Context(), IDOf("1"))) }
	for _, c := range []struct {
		table string
		read  func(*fixture) error
	}{
		{"gateway_pages", get}, {"gateway_progress", get}, {"gateway_batches", get},
		{"gateway_pages", func(f *fixture) error { return errOf(f.term.Queued(f.Context(), Deposits, 2)) }},
	} {
		f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
		f.deposits(1, 2)
		f.seal(Deposits, 1)
		ok(f.db.Writer.Exec("DELETE FROM " + c.table))
		f.is(c.read(f), errCorrupt)
		f.expectProof()
	}
}

func TestAHiddenEventIsMissed(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
	for n := 1; n <= 2; n++ {
		f.pay(n, n)
	}
	ok(f.db.Writer.Exec("DELETE FROM gateway_events WHERE last = (SELECT min(last) FROM gateway_events)"))
	f.is(errOf(f.Events(t.Context(), 0, 10)), errCorrupt)
	f.expectProof()
}

func TestHiddenRowsOfStatementsEventsAndDeferralsAreMissed(t *testing.T) {
	statement := func(f *fixture) error {
		batches, err := f.BatchesAround(f.Context(), transfer.Period{From: time.Now(), To: time.Now()})
		return cmp.Or(err, errOf(f.Entries(f.Context(), batches)))
	}
	events := func(f *fixture) error { return errOf(f.EventsOf(f.Context(), "partner", 0, 10)) }
	for hide, read := range map[string]func(*fixture) error{
		"gateway_entries WHERE number = 1": statement, "gateway_entries WHERE number = 3": statement, "gateway_entries WHERE number = 4": statement,
		"gateway_costs":          func(f *fixture) error { return errOf(f.Costs(f.Context(), protocol.Brindle, 1, 9)) },
		"gateway_account_events": events, "gateway_index_log": events,
		"gateway_verdicts": func(f *fixture) error { return f.Prune(f.Context(), time.Hour) },
		"gateway_arrivals": func(f *fixture) error { return f.catchUp(f.Context()) },
	} {
		f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
		f.deposits(1, 1)
		f.seal(Deposits, 1) // It stays open, and is the oldest of two that were sealed days ago.
		f.pay(2, 2)
		ok(f.db.Writer.Exec("UPDATE gateway_entries SET sealed = sealed - 2e11, ended = ended - sign(ended) * 2e11"))
		f.pay(3, 3)
		partners := deposit("4")
		partners.Account = "partner"
		f.accept(partners)
		b := f.seal(Deposits, 1)
		f.record(b, payments.Succeeded, b.Members)
		f.deposits(5, 5)
		f.judge(Verdict{Seq: 5, Until: time.Now().Add(time.Hour), Reason: payments.Reason{Code: "screening_hold"}})
		f.is(f.Book(t.Context(), protocol.Brindle, 0, Booked{Next: 10}, [][]Cost{{{Block: 7}}}), nil)
		f.is(errors.Join(read(f), f.CheckWhole(t.Context())), nil)
		f.is(f.tryAccept("6"), nil)
		ok(f.db.Writer.Exec("DELETE FROM " + hide))
		f.is(read(f), errCorrupt)
		f.is(f.Fault(), errCorrupt)
		f.is(f.catchUp(t.Context()), nil)
		restarted := replicaOf(t, f.location)
		f.is(errOf(restarted.Reinstate(t.Context())), ErrForeign)
		f.equal(ok(restarted.NeedsRecovery(t.Context())), isDamaged)
	}
}
