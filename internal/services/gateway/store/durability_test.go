package store

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

func (f *fixture) awaitOnly(server *databasetest.Server, names string) {
	f.is(server.Run("psql", server.URL("postgres"), "-c", "ALTER SYSTEM SET synchronous_standby_names = '"+names+"'", "-c", "SELECT pg_reload_conf()"), nil)
}

func TestAPromotedStandbyThatWasNotSynchronousIsNoticed(t *testing.T) {
	t.Parallel()
	primary, standby, location := databasetest.NewPair(t, "fsync=off")
	primary.Crash()
	primary.Start("fsync=off", "synchronous_standby_names=")
	f := replicaOf(t, location)
	f.mustReplicate = true
	for standby.Run("psql", standby.URL("postgres"), "-c", "SELECT FROM gateway_state") != nil {
		time.Sleep(50 * time.Millisecond)
	}
	standby.Crash()
	answer := f.tryAccept("1")
	f.Close()
	primary.Crash()
	standby.Start("fsync=off")
	f.is(standby.Promote(), nil)
	if answer == nil {
		f.is(errOf(replicaOf(t, location).Get(t.Context(), IDOf("1"))), ErrStale)
	} else if !strings.Contains(answer.Error(), "waits for no synchronous standby") {
		t.Errorf("the payment was not acknowledged, but because: %v", answer)
	}
}

func TestAReplicaThatCouldAcknowledgeNothingMigratesNothing(t *testing.T) {
	location := databasetest.Postgres(t)
	if _, err := OpenReplicated(t.Context(), location, protocol.OnlyRoute(protocol.Deployment{}), testTreasury); !errors.Is(err, errAtRisk) {
		t.Fatalf("it gives %v", err)
	}
	db := ok(database.Open(location, database.Options{}))
	defer db.Close()
	var isMade bool
	if err := db.Reader.QueryRow("SELECT to_regclass('gateway_state') IS NOT NULL").Scan(&isMade); err != nil || isMade {
		t.Errorf("it has made its tables: %t, %v", isMade, err)
	}
}

func TestEachRiskStopsAcknowledgementsUnlessThereIsOneDisk(t *testing.T) {
	for _, settings := range []durability{{"db2", false, true, true}, {"db2", true, false, true}, {"db2", true, true, false}, {"", true, true, true}} {
		if !errors.Is(settings.check(true), errAtRisk) || settings.check(false) != nil {
			t.Errorf("%+v gives %v, and with one disk %v", settings, settings.check(true), settings.check(false))
		}
	}
	if err := (&durability{"ANY 1 (db2, db3)", true, true, true}).check(true); err != nil {
		t.Error(err)
	}
}

// Patroni does this when its last standby is lost. Here another standby plays the subscriber that then confirms the commit.
func TestACommitThatAnyClientMayHaveConfirmedIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	primary, standby, location := databasetest.NewPair(t, "fsync=off")
	primary.AddStandby("reports", "fsync=off", "wal_receiver_status_interval=1s")
	f := replicaOf(t, location)
	f.deposits(1, 1)
	standby.Crash()
	answer := make(chan error)
	go func() { answer <- f.tryAccept("2") }()
	f.eventually(func() error {
		return f.db.Reader.QueryRow("SELECT true FROM pg_stat_activity WHERE wait_event = 'SyncRep'").Scan(new(bool))
	})
	f.awaitOnly(primary, "*")
	f.equal(<-answer != nil, true)
	f.is(f.tryAccept("3"), errAnyClient)
	f.awaitOnly(primary, "reports")
	f.eventually(f.tryDeposit("3"))
}

// Its Patroni has hung, so nothing has stopped it or made it a standby.
func TestAReplacedPrimaryThatStillTakesWritesIsLeft(t *testing.T) {
	t.Parallel()
	_, standby, location := databasetest.NewPair(t, "fsync=off")
	f := replicaOf(t, location)
	f.deposits(1, 1)
	f.is(standby.Promote(), nil)
	for deadline := time.Now().Add(time.Minute); ; {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		err := f.catchUp(ctx)
		if cancel(); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	f.is(f.tryAccept("2"), nil)
	f.get("1")
	f.is(replicaOf(t, location).tryAccept("3"), nil)
}

// PostgreSQL begins to wait only when its checkpointer has read the setting, which a long fsync puts off.
func TestACommitThatHasNotWaitedForTheNamedStandbyIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	server := databasetest.NewServer(t, "fsync=off")
	f := replicaOf(t, server.URL("postgres"))
	f.deposits(1, 1)
	var checkpointer int
	f.is(f.db.Reader.QueryRow("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'").Scan(&checkpointer), nil)
	f.is(syscall.Kill(checkpointer, syscall.SIGSTOP), nil)
	defer func() { f.is(syscall.Kill(checkpointer, syscall.SIGCONT), nil) }()
	f.awaitOnly(server, "absent")
	var answer error
	for n := 2; n < 1_000 && answer == nil; n++ { // Each session reads the setting in its own time.
		answer = f.tryAccept(strconv.Itoa(n))
	}
	f.is(answer, database.ErrNoStandby)
}
