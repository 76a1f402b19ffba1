package store

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"time"

	"trestle.example/trestle/client"
)

// absentAfter is how long a process stays on the roll without a commit.
const absentAfter = 10 * time.Second

// ErrNewcomer refuses what a promoted standby could lose unnoticed, because it may not know of this process.
var ErrNewcomer = errors.New("the database's standby is not synchronous, so a new replica waits for another replica, or for the treasury's next transaction on Brindle")

// roll lists the processes that write to a PostgreSQL server whose commits wait for no standby. After a promotion, they say whether any was lost.
//
// SECURITY: a standby that is behind has an old roll. So a newcomer confirms nothing until a member's commit or a link has followed its first.
// Every older copy then lacks a commit of a process on its own roll, or lacks that link.
type roll struct {
	// Members and Newcomers have the time of each one's last commit.
	Members   map[string]int64 `json:",omitempty"`
	Newcomers map[string]int64 `json:",omitempty"`
	// Link is the first batch with a link of the Witness since the last newcomer came, or 0.
	Link int64 `json:",omitzero"`
	// HasStandby is what a member last saw. Without it the roll vouches for no promotion, and so needs no newcomers.
	HasStandby bool `json:",omitzero"`
}

// sign notes a process's commit.
func (t *session) sign() {
	r, name := &t.state.Roll, t.store.name
	if t.state.LoneTimeline == "" {
		return
	}
	isAbsent := func(_ string, last int64) bool { return timeOf(t.now).Sub(timeOf(last)).Abs() > absentAfter }
	maps.DeleteFunc(r.Newcomers, isAbsent)
	if t.isNewcomer() {
		if r.Newcomers[name] == 0 {
			r.Link = 0
			t.noteUnwitnessed()
		}
		put(&r.Newcomers, name, t.now)
	} else {
		maps.DeleteFunc(r.Members, isAbsent)
		put(&r.Members, name, t.now)
		r.admit()
	}
	if t.isLeaving {
		delete(r.Members, name)
		delete(r.Newcomers, name)
	}
}

func (r *roll) admit() {
	for name, last := range r.Newcomers {
		put(&r.Members, name, last)
	}
	r.Newcomers, r.Link = nil, 0
}

// Admit makes members of the newcomers, if a final link of the Witness has followed them.
func (s *Store) Admit(ctx context.Context, final client.LinkHash) error {
	return s.write(ctx, func(t *session) error {
		next, err := t.batchAfter(Witness, final)
		if r := &t.state.Roll; r.Link != 0 && r.Link < next {
			r.admit()
		}
		return err
	})
}

func (t *session) isNewcomer() bool {
	r := &t.state.Roll
	return r.HasStandby && len(r.Members) > 0 && r.Members[t.store.name] == 0
}

// checkMayConfirm is checkFresh for a write that accepts, sends or ends a payment.
func (t *session) checkMayConfirm() error {
	if err := t.state.checkFresh(); err != nil || !t.isNewcomer() {
		return err
	}
	return ErrNewcomer
}

// Attend keeps this process on the roll, and answers for it after a promotion. A replica calls it about once a second.
// It reports whether the database waits for ConfirmPromotion.
func (s *Store) Attend(ctx context.Context) (isUnconfirmed bool, _ error) {
	if !s.db.IsPostgres {
		return false, nil
	}
	var connected []standby
	isDue, err := reading(ctx, s, func(t *session) (_ bool, err error) {
		if t.server.timeline != "" {
			connected, err = t.connectedStandbys()
		}
		keepsRoll := t.state.Roll.HasStandby || t.state.LoneTimeline != "" && len(connected) > 0
		return keepsRoll || t.state.Promotion.isInDoubt() || !reflect.DeepEqual(t.state.Loose, t.state.Loose.with(t.server, connected, t.now)), err
	})
	if err != nil || !isDue {
		return false, err
	}
	err = s.write(ctx, func(t *session) error {
		if t.sign(); t.state.Roll.Members[s.name] != 0 {
			t.state.Roll.HasStandby = len(connected) > 0
		}
		s.attends.Store(t.state.Roll.HasStandby)
		t.state.Loose = t.state.Loose.with(t.server, connected, t.now)
		isUnconfirmed = t.state.Promotion.IsUnconfirmed && t.state.Stale == ""
		return nil
	})
	return isUnconfirmed && err == nil, err
}

// leave takes this process off the roll, so that neither a newcomer nor a promotion waits for it. If that fails, absentAfter does.
func (s *Store) leave() {
	if s.attends.Swap(false) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = s.write(ctx, func(t *session) error { t.isLeaving = true; return nil })
	}
}
