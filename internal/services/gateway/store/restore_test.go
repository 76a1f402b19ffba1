package store

import (
	"database/sql"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

// pay takes some payments to their end, and lets the log start afresh.
func (f *fixture) pay(first, last int) {
	f.deposits(first, last)
	b := f.seal(Deposits, last)
	f.record(b, payments.Succeeded, b.Members)
	f.is(f.term.Carried(f.Context(), b.Number, nil), nil)
	f.is(f.Prune(f.Context(), time.Hour), nil)
}

func copyFile(t *testing.T, from, to string) {
	if err := os.WriteFile(to, ok(os.ReadFile(from)), 0o600); err != nil {
		t.Fatal(err)
	}
}

// crashed is what a killed gateway leaves: a file with 40 payments, and a log that has only the state. The backups have 20.
type crashed struct{ path, vacuumed, oldFolder string }

func crash(t *testing.T) crashed {
	live := filepath.Join(t.TempDir(), "gateway.db")
	left := crashed{filepath.Join(t.TempDir(), "gateway.db"), filepath.Join(t.TempDir(), "backup.db"), t.TempDir()}
	f := replicaOf(t, live).lead(time.Minute)
	f.pay(1, 20)
	ok(f.db.Reader.Exec("VACUUM INTO ?", left.vacuumed))
	time.Sleep(20 * time.Millisecond) // Files' times are coarse.
	f.is(os.CopyFS(left.oldFolder, os.DirFS(filepath.Dir(live))), nil)
	f.pay(21, 40)
	f.is(f.term.Renew(t.Context()), nil)
	copyFile(t, live, left.path)
	copyFile(t, live+"-wal", left.path+"-wal")
	f.is(os.Link(live+"-stamp", left.path+"-stamp"), nil)
	return left
}

func TestARestoredFileIsNoticedAndNotMixedWithTheOldLog(t *testing.T) {
	for name, restore := range map[string]func(*testing.T, crashed) (path string){
		"no restore":             func(_ *testing.T, c crashed) string { return c.path },
		"a backup over the file": func(t *testing.T, c crashed) string { copyFile(t, c.vacuumed, c.path); return c.path },
		"a backup by itself":     func(_ *testing.T, c crashed) string { return c.vacuumed },
		"a plain copy over the file": func(t *testing.T, c crashed) string {
			copyFile(t, c.oldFolder+"/gateway.db", c.path)
			return c.path
		},
		"a plain copy by itself": func(t *testing.T, c crashed) string {
			copyFile(t, c.oldFolder+"/gateway.db", c.vacuumed)
			return c.vacuumed
		},
		"a whole old folder": func(t *testing.T, c crashed) string {
			if last, _, _ := (&file{path: c.path}).readStamp(); last.Born == 0 {
				t.Skip("this file system does not say when a file was created")
			}
			return c.oldFolder + "/gateway.db"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, isRestored := restore(t, crash(t)), name != "no restore"
			for range 2 {
				f := replicaOf(t, path)
				f.is(f.CheckWhole(t.Context()), nil)
				f.equal(ok(f.NeedsRecovery(t.Context())) != "", isRestored)
				f.equal(len(ok(f.List(t.Context(), Filter{Limit: 100})).Payments), map[bool]int{true: 20, false: 40}[isRestored])
				f.Close()
			}
		})
	}
}

func TestAFileThatAnotherProgramHasMixedIsRefused(t *testing.T) {
	c, f := crash(t), &fixture{TB: t}
	copyFile(t, c.oldFolder+"/gateway.db", c.path)
	other := ok(sql.Open("sqlite", c.path))
	f.is(errors.Join(errOf(other.Exec("PRAGMA user_version = 1000")), other.Close()), nil)
	f.is(errOf(Open(t.Context(), c.path, protocol.Deployment{}, testTreasury)), ErrForeign)
}

func TestAFileThatIsReplacedWhileItIsOpenAnswersNothing(t *testing.T) {
	c := crash(t)
	f := replicaOf(t, c.path)
	copyFile(t, c.vacuumed, c.path)
	f.is(errOf(f.Get(t.Context(), IDOf("1"))), ErrStale)
	f.is(errOf(f.Accept(t.Context(), []Submission{deposit("30")})), ErrStale)
	f.is(errOf(Open(t.Context(), c.path, protocol.Deployment{}, testTreasury)), ErrStale)
}

func TestADumpOfPostgresIsNoticed(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t))
	ok(f.db.Writer.Exec("VACUUM FULL FREEZE gateway_origin"))
	f.equal(ok(replicaOf(t, f.location).NeedsRecovery(t.Context())), "")
	ok(f.db.Writer.Exec("CREATE TEMP TABLE dumped AS TABLE gateway_origin; TRUNCATE gateway_origin; INSERT INTO gateway_origin TABLE dumped"))
	f.equal(ok(replicaOf(t, f.location).NeedsRecovery(t.Context())), isCopy)
}

func TestAKeyThatIsLostWithoutATraceDoesNotPassItsIDOn(t *testing.T) {
	fresh := func() *fixture { return replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")) }
	f, other := fresh(), deposit("key")
	other.Request.Amount++
	lost := fresh().accept(deposit("key"))[0].Payment.ID
	f.equal(fresh().accept(deposit("key"))[0].Payment.ID, lost)
	f.equal(f.accept(other)[0].Payment.ID == lost, false)
	f.is(errOf(f.Get(t.Context(), ok(ParseID(lost)))), ErrNotFound)
}

func TestADumpOfAnOlderSchemaCanBeLoadedOverANewerDatabase(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 1)
		f.downgrade(3, map[string]any{}, func(*session) {}) // The tables of the later ones stay.
		restored := replicaOf(f, f.location)
		f.equal(ok(restored.NeedsRecovery(f.Context())), isCopy)
		f.equal(restored.get("1").Status, payments.Queued)
	})
}
