package store

import (
	"cmp"
	"context"
)

const wasPromoted = "its server was promoted from a standby that was not synchronous, or recovered from an archive"

// origin is a PostgreSQL server's timeline, in eight hexadecimal digits, and its synchronous_standby_names. A promotion raises the timeline.
type origin struct{ timeline, standbys string }

const (
	noOrigin       = "'', ''"
	postgresOrigin = "CASE WHEN pg_is_in_recovery() THEN '' ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END, current_setting('synchronous_standby_names')"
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

// noteServer makes the state stale after a promotion that may have lost commits.
func (s *state) noteServer(server origin) {
	if s.LoneTimeline != "" && server.timeline > s.LoneTimeline {
		s.Stale = cmp.Or(s.Stale, wasPromoted)
	}
	if s.LoneTimeline = server.timeline; server.standbys != "" {
		s.LoneTimeline = ""
	}
}
