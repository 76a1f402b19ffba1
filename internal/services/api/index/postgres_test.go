package index

import (
	"context"
	"database/sql"
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func execAt(t *testing.T, location, text string) {
	t.Helper()
	db := must.Get(sql.Open("pgx", location))
	defer db.Close()
	if _, err := db.ExecContext(t.Context(), text); err != nil {
		t.Fatal(err)
	}
}

// A schema stands for a disk. The two indexes have the same blocks, in different segments.
func TestNothingIsHiddenWhenADatabaseGetsItsOwnDiskBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func() string { return databasetest.Postgres(t) })
	var txs []common.Hash
	for _, direction := range []protocol.Direction{protocol.Payouts, protocol.Deposits} {
		txs = append(txs, f.send(direction, alice, bob, 5))
		f.now()
	}
	for _, swap := range []string{"ALTER SCHEMA public RENAME TO own; CREATE SCHEMA public", "DROP SCHEMA public CASCADE; ALTER SCHEMA own RENAME TO public"} {
		execAt(t, f.location, swap)
		f.Ashgrove.Pass(1)
		if f.follow(protocol.Ashgrove) == nil {
			t.Error("a commit has not noticed: ", swap)
		}
		f.now()
		for _, tx := range txs {
			if got := f.byTx(tx, 1); len(got) != 1 {
				t.Errorf("a transaction has %d transfers after %s", len(got), swap)
			}
		}
		f.Must(f.store.RefreshBlooms(t.Context()))
	}
}

func TestSilentConnectionsAreReplaced(t *testing.T) {
	t.Parallel()
	proxy := databasetest.NewProxy(t, databasetest.Postgres(t))
	store := must.Get(open(t.Context(), proxy.URL, protocol.Route{IsFirst: true}, 300*time.Millisecond))
	defer store.Close()
	proxy.Silence()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := store.SaveSetting(ctx, "name", "value")
	if !errors.Is(err, database.ErrSilent) {
		t.Fatal("on a silent connection: ", err)
	}
	for errors.Is(err, database.ErrSilent) { // A busy machine may need more patience.
		if err = store.SaveSetting(ctx, "name", "value"); err == nil {
			_, err = store.Setting(ctx, "name")
		}
	}
	if err != nil {
		t.Error("on new connections: ", err)
	}
}
