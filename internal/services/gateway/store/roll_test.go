package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// pair is a primary with a standby that is not synchronous, and a replica that attends.
type pair struct {
	*fixture
	primary, standby *databasetest.Server
}

func newPair(t *testing.T) pair {
	t.Parallel()
	primary, standby, location := databasetest.NewPair(t, "fsync=off", "wal_retrieve_retry_interval=50ms")
	primary.Crash()
	primary.Start("fsync=off", "synchronous_standby_names=")
	p := pair{replicaOf(t, location), primary, standby}
	p.deposits(1, 1)
	p.replicate()
	ok(p.Attend(t.Context()))
	return p
}

// replicate waits until the standby has every commit.
func (p pair) replicate() {
	version := ok(reading(p.Context(), p.Store, func(t *session) (int64, error) { return t.version, nil }))
	query := fmt.Sprint("SELECT 1 / count(*) FROM gateway_state WHERE version = ", version)
	for p.standby.Run("psql", p.standby.URL("postgres"), "-c", query) != nil {
		p.is(p.Context().Err(), nil)
	}
}

func (p pair) join() *fixture {
	f := replicaOf(p.TB, p.location)
	ok(f.Attend(f.Context()))
	return f
}

// promote replaces the primary with a standby that lacks only what lost does.
func (p pair) promote(lost func(), running ...*fixture) {
	p.replicate()
	p.standby.Crash()
	lost()
	p.primary.Crash()
	p.standby.Start("fsync=off")
	p.is(p.standby.Promote(), nil)
	for _, f := range append(running, p.fixture) {
		f.db.Reconnect()
	}
	p.equal(ok(p.Attend(p.Context())), true)
}

func (f *fixture) tryAccept(key string) error {
	return errOf(f.Accept(f.Context(), []Submission{deposit(key)}))
}

func TestAPromotedStandbyThatLostNothingNeedsNoRecovery(t *testing.T) {
	p := newPair(t)
	other, stopped := p.join(), p.join()
	p.deposits(2, 2)
	stopped.deposits(3, 3)
	p.is(stopped.write(p.Context(), func(t *session) error { t.isLeaving = true; return nil }), nil)
	p.promote(func() {}, other)
	ok(other.Attend(p.Context()))
	p.is(p.tryAccept("early"), ErrPromoted)
	p.is(p.ConfirmPromotion(p.Context()), nil)
	p.is(p.tryAccept("a"), nil)
	p.is(other.tryAccept("b"), nil)
}

func TestAPromotedStandbyThatLostAnotherReplicasCommitIsNoticed(t *testing.T) {
	for name, isAlive := range map[string]bool{"which answers": true, "which is gone": false} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			other := p.join()
			ok(p.Attend(p.Context()))
			p.promote(func() { other.deposits(2, 2) }, other)
			p.is(p.ConfirmPromotion(p.Context()), nil)
			p.is(p.tryAccept("early"), ErrPromoted)
			p.is(errOf(p.Get(p.Context(), IDOf("2"))), ErrPromoted)
			if isAlive {
				ok(other.Attend(p.Context()))
			} else {
				p.is(p.write(p.Context(), func(t *session) error { t.state.Promotion.At -= rollCallLasts.Microseconds(); return nil }), nil)
			}
			p.is(p.tryAccept("late"), ErrStale)
		})
	}
}

func TestAReplicaThatTheStandbyMayNotKnowConfirmsNothingUntilALinkFollows(t *testing.T) {
	f := newPair(t).join().lead(rollCallLasts)
	f.is(f.trySeal(f.plan(Deposits, 1)), ErrNewcomer)
	f.is(errOf(f.Cancel(f.Context(), IDOf("1"))), ErrNewcomer)
	link := client.NewLink(client.LinkHash{})
	f.is(f.trySeal(Batch{Route: Instant, Link: link}), nil)
	f.is(f.Admit(f.Context(), link.Previous), nil)
	f.is(f.tryAccept("a"), ErrNewcomer)
	f.is(f.Admit(f.Context(), link.Hash()), nil)
	f.is(f.tryAccept("a"), nil)
}

func TestOnlyTheSynchronousOneOfTwoStandbysIsTrusted(t *testing.T) {
	for name, c := range map[string]struct {
		promoted int
		far      []string
		want     error
	}{
		"the synchronous one": {}, "the other": {1, nil, ErrStale},
		"the other, with the first one's cluster_name": {1, []string{"cluster_name=standby"}, ErrStale},
	} {
		promoted, want := c.promoted, c.want
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary, near, _ := databasetest.NewPair(t, "fsync=off")
			standbys, f := []*databasetest.Server{near, primary.AddStandby("far", "fsync=off")}, replicaOf(t, primary.URL("postgres"))
			for len(ok(reading(t.Context(), f.Store, (*session).connectedStandbys))) < len(standbys) {
				time.Sleep(20 * time.Millisecond)
			}
			ok(f.Attend(t.Context()))
			pair{f, primary, standbys[promoted]}.replicate()
			primary.Crash()
			standbys[promoted].Crash()
			standbys[promoted].Start(append(c.far, "fsync=off", "synchronous_standby_names=")...)
			f.is(standbys[promoted].Promote(), nil)
			f.is(replicaOf(t, standbys[promoted].URL("postgres")).tryAccept("a"), want)
		})
	}
}

// A standby connects under its cluster_name by default, and the primary waits for only one of each name.
func TestOfTwoStandbysWithOneNameNeitherIsTrusted(t *testing.T) {
	first, second, reconnecting := standby{"standby", "first"}, standby{"standby", "second"}, standby{Name: "standby"}
	for _, c := range []struct{ connected, distrusted []standby }{
		{[]standby{first}, nil}, {[]standby{first, second}, []standby{first, second}}, {[]standby{first, reconnecting}, []standby{reconnecting}},
	} {
		server := origin{timeline: "1", standbys: "standby"}
		if brief := (looseStandbys{}).with(server, c.connected, 1).with(server, nil, 2); brief.mayInclude(reconnecting) {
			t.Errorf("a moment of %v leaves %+v", c.connected, brief)
		}
		later := 1 + deadSenderLasts.Microseconds()
		loose := looseStandbys{}.with(server, c.connected, 1).with(server, c.connected, later).with(server, nil, later)
		for _, promoted := range []standby{first, second, reconnecting} {
			if got := loose.mayInclude(promoted); got != slices.Contains(c.distrusted, promoted) {
				t.Errorf("of %v, whether %v may be behind: %t", c.connected, promoted, got)
			}
		}
	}
}
