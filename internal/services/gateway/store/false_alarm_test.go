package store

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

func TestAMergeDoesNotMissEventsThatAnotherReplicaPrunesMeanwhile(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
	f.pay(1, 1)
	f.is(f.transactOnce(t.Context(), indexLock(0), func(merge *session) error {
		f.is(loadStates(merge), nil)
		f.is(f.write(t.Context(), func(t *session) error { return errOf(t.pruneEvents(t.now + 1)) }), nil)
		return errOf(merge.keptEvents())
	}), nil)
}

func TestAFaultThatASecondReadDoesNotSeeStopsNothingAndStoresNothing(t *testing.T) {
	onBoth(t, func(f *fixture) {
		fault := errEventsMissing
		f.is(f.write(f.Context(), func(t *session) (err error) {
			t.state.ClosedDay = 7
			err, fault = fault, nil
			return err
		}), errUnsteady)
		f.is(f.Fault(), nil)
		f.is(f.tryAccept("new"), nil)
		f.equal(ok(reading(f.Context(), f.Store, func(t *session) (int64, error) { return t.state.ClosedDay, nil })), int64(0))
	})
}

func TestALinkWhoseBatchesArePrunedIsNoSignOfALoss(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.pay(1, 1)
		lagging := reads.ChainEnd{Hash: ok(f.ChainEnd(f.Context(), protocol.Ashgrove)), Block: 5}
		f.pay(2, 2)
		f.pruneAll()
		f.equal(ok(f.KnowsLink(f.Context(), protocol.Ashgrove, lagging.Hash)), false)
		f.is(f.ExpectLink(f.Context(), protocol.Ashgrove, lagging, "it is old", nil), nil)
		f.is(f.ExpectLink(f.Context(), protocol.Ashgrove, reads.ChainEnd{Hash: reads.LinkHash{9}, Block: 5}, "it is unknown", nil), ErrStale)
	})
}

func TestAKeyThatSchema12RefusedAndThenPaidIsStillItsPayments(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		location := fresh()
		load(location, "schema12.sql", 12)
		old := ok(database.Open(location, database.Options{}))
		for _, id := range []ID{IDOf("pruned"), IDOf("paid")} {
			ok(old.Writer.Exec(old.Adapt("INSERT INTO gateway_refusals VALUES ($1, 1, 1, $2)"), short(id[:]), []byte("app")))
		}
		old.Close()
		f := &fixture{TB: t, Store: ok(openLoaded(t, location))}
		defer f.Close()
		f.is(f.Prune(t.Context(), 100*365*day), nil) // Its old keys get their spares.
		cedar := f.route("cedar")
		for i, key := range []string{"pruned", "paid"} {
			again := labRequest(key, protocol.Amount(10*(i+1)))
			got := f.accept(again)[0]
			f.equal([]any{got.IsRepeat, got.Payment.Status}, []any{true, payments.Succeeded})
			f.is(cedar.accept(again)[0].Err, ErrConflict)
		}
		f.is(f.CheckWhole(t.Context()), nil)
	})
}

func TestAFileThatSchema12WroteToAfterAnInterruptedUpgradeOpens(t *testing.T) {
	t.Parallel()
	for _, write := range []string{"UPDATE gateway_state SET version = version + 1", "PRAGMA user_version = 0; CREATE TABLE later (n); DROP TABLE later"} {
		path := filepath.Join(t.TempDir(), "gateway.db")
		load(path, "schema12.sql", 12)
		ok(0, database.AddChecksums(t.Context(), path))
		old := ok(database.Open(path, database.Options{}))
		ok(old.Writer.Exec(write))
		old.Close()
		f := &fixture{TB: t}
		f.equal(ok(Inspect(t.Context(), path, protocol.OnlyRoute(labDeployment), labTreasury)), Inspection{IsOlder: true})
		f.Store = ok(openLoaded(t, path))
		f.equal(f.get("paid").Status, payments.Succeeded)
		f.is(f.CheckWhole(t.Context()), nil)
		f.Close()
	}
}

func TestAKeyThatSchema12RefusedCanBeRepeatedInQuotes(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		location := fresh()
		load(location, "schema12.sql", 12)
		f := &fixture{TB: t, Store: ok(openLoaded(t, location))}
		defer f.Close()
		for range 3 {
			f.is(f.accept(labRequest(`"refused"`, 1))[0].Err, payments.InvalidRequest)
			f.is(f.CheckWhole(t.Context()), nil)
			f.is(f.Prune(t.Context(), 100*365*day), nil)
		}
	})
}

// callCorrupt stores the mark as release 0.4.0 did, on one reader's word.
func (f *fixture) callCorrupt() {
	f.hasMetDamage.Store(true)
	f.is(f.catchUp(f.Context()), nil)
	f.is(f.tryAccept("new"), ErrStale)
}

func TestADatabaseThatWasCalledCorruptGoesBackIntoServiceIfItProvesWhole(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.withKeys()
		f.callCorrupt()
		restarted := replicaOf(f, f.location)
		f.equal(ok(restarted.Reinstate(f.Context())), true)
		f.equal(ok(restarted.Directory(f.Context(), 0)).IsUnconfirmed, false)
		f.is(errors.Join(restarted.tryAccept("new"), f.tryAccept("newer")), nil)
	})
}

func TestAProofOfWholenessUndoesNoOtherAlarm(t *testing.T) {
	for _, also := range []func(*fixture) error{
		func(f *fixture) error { return f.MarkStale(f.Context(), "a recovery has begun") },
		func(f *fixture) error { return f.MarkAllStale(f.Context(), isCopy) },
	} {
		f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db"))
		f.callCorrupt()
		f.is(also(f), nil)
		f.equal(ok(f.Reinstate(t.Context())), false)
		f.is(f.tryAccept("new"), ErrStale)
	}
}

func TestAReaderThatReachesAnOldServerDoesNotCallTheAccountsLost(t *testing.T) {
	folder := t.TempDir()
	f := replicaOf(t, filepath.Join(folder, "gateway.db"))
	f.deposits(1, 1)
	f.is(f.BackUp(t.Context(), filepath.Join(folder, "old.db")), nil)
	ok(replicaOf(t, f.location).EditAccount(t.Context(), Edit{AccountChange: payments.AccountChange{Account: "acme"}}, func(*Account, *payments.AccountChange) error { return nil }))
	ok(f.Directory(t.Context(), 0))

	old := ok(database.Open(filepath.Join(folder, "old.db"), database.Options{}))
	defer old.Close()
	f.db.Reader, old.Reader = old.Reader, f.db.Reader
	f.is(errOf(f.Directory(t.Context(), 0)), errUnsteady)
	f.db.Reader, old.Reader = old.Reader, f.db.Reader
	f.is(f.tryAccept("new"), nil)
}
