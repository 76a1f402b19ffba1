package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"
)

const wasPromoted = "its server was promoted from a standby that was not synchronous, or recovered from an archive"

const (
	// rollCallLasts is over twice the time that a replica needs to leave a primary that has gone silent.
	rollCallLasts   = 30 * time.Second
	skippedVersions = 1 << 24
)

// ErrPromoted lasts until a database is known to be whole, or to be stale.
var ErrPromoted = errors.New("a standby that was not synchronous has been promoted, and the replicas are checking that it has lost nothing")

// origin is a PostgreSQL server's timeline, in eight hexadecimal digits, and its synchronous_standby_names. A promotion raises the timeline.
type origin struct {
	timeline, standbys string
	self               standby
}

const (
	noOrigin       = "'', '', '', ''"
	postgresOrigin = "CASE WHEN pg_is_in_recovery() THEN '' ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END, " +
		"current_setting('synchronous_standby_names'), current_setting('cluster_name'), current_setting('primary_slot_name')"
)

// askForTimelines has every transaction read its origin, unless the server keeps that from its users, as a hosted one may.
func (s *Store) askForTimelines(ctx context.Context) error {
	const notSupported, notAllowed, notInState = "0A000", "42501", "55000"
	err := s.peek(ctx, func(t *session) error { return t.each(nil, "SELECT "+postgresOrigin) })
	if err == nil {
		s.originColumns = postgresOrigin
	} else if hasCode(err, notSupported) || hasCode(err, notAllowed) || hasCode(err, notInState) {
		return nil
	}
	return err
}

// promotion is the last change of timeline that may have lost commits.
type promotion struct {
	At int64
	// Kept is the last version that the old timeline left. The new one goes on skippedVersions later.
	Kept int64
	// Awaited has the processes on the roll that have yet to say that they know no later version.
	Awaited []string `json:",omitempty"`
	// IsUnconfirmed means that the database has yet to be compared with a new block of the Witness.
	IsUnconfirmed bool `json:",omitzero"`
}

func (p *promotion) isInDoubt() bool { return len(p.Awaited) > 0 || p.IsUnconfirmed }

// noteServer makes the state stale after a promotion, unless all who wrote to the old primary can say that nothing is lost.
func (t *session) noteServer(server origin) {
	s := &t.state
	if t.server = server; s.Loose.Timeline != "" && server.timeline > s.Loose.Timeline {
		if s.Loose.mayInclude(server.self) {
			s.Stale = cmp.Or(s.Stale, wasPromoted)
		}
		s.Loose = looseStandbys{}
	}
	if s.LoneTimeline != "" && server.timeline > s.LoneTimeline {
		if !s.Roll.HasStandby || len(s.Roll.Members) == 0 || s.Promotion.isInDoubt() {
			s.Stale = cmp.Or(s.Stale, wasPromoted)
		}
		s.Roll.admit()
		s.Promotion = promotion{At: t.now, Kept: t.version, Awaited: slices.Sorted(maps.Keys(s.Roll.Members)), IsUnconfirmed: true}
	}
	if s.LoneTimeline = server.timeline; server.standbys != "" {
		s.LoneTimeline, s.Roll = "", roll{}
	}
	if p, seen := &s.Promotion, t.store.seen.Load(); p.At != 0 {
		t.leastVersion = p.Kept + skippedVersions
		if p.Kept < seen && seen <= t.leastVersion {
			s.Stale = cmp.Or(s.Stale, wentBack)
			return
		}
		p.Awaited = slices.DeleteFunc(p.Awaited, func(name string) bool { return name == t.store.name })
		if len(p.Awaited) > 0 && t.now-p.At > rollCallLasts.Microseconds() {
			s.Stale = cmp.Or(s.Stale, wasPromoted+", and a replica that wrote to the old one has not said that nothing is lost")
		}
	}
	raise(&t.store.seen, t.version)
}

// ConfirmPromotion records that ExpectLink has passed at a block of the Witness that was made after Attend asked for it.
func (s *Store) ConfirmPromotion(ctx context.Context) error {
	return s.write(ctx, func(t *session) error {
		t.state.Promotion.IsUnconfirmed = false
		return nil
	})
}
