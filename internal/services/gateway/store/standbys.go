package store

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// deadSenderLasts is twice the default wal_sender_timeout. For that long, a standby that has reconnected may show twice.
const deadSenderLasts = 2 * time.Minute

// standby is what a primary knows of a server that follows it, and that server of itself once it is promoted.
type standby struct{ Name, Slot string }

// looseStandbys are those that a primary with a synchronous standby has had, and does not wait for.
type looseStandbys struct {
	Timeline string
	// Awaited is the primary's synchronous_standby_names.
	Awaited string
	Seen    []standby
	// TwiceSince is since when a name has been connected twice, once without a slot, or 0.
	TwiceSince int64 `json:",omitzero"`
}

// connectedStandbys needs no privilege, unlike the column sync_state.
func (t *session) connectedStandbys() (all []standby, _ error) {
	err := t.each(func(row scanner) error {
		all = append(all, standby{})
		return row.Scan(&all[len(all)-1].Name, &all[len(all)-1].Slot)
	}, `SELECT coalesce(application_name, ''), coalesce(slot_name, '') FROM pg_stat_replication LEFT JOIN pg_replication_slots ON active_pid = pid
		WHERE slot_type IS DISTINCT FROM 'logical' AND coalesce(application_name, '') NOT IN ('pg_basebackup', 'pg_receivewal')`)
	return all, err
}

func (l looseStandbys) awaits(name string) bool {
	listed := strings.FieldsFunc(l.Awaited, func(r rune) bool { return strings.ContainsRune(` ,()"`, r) })
	return slices.ContainsFunc(listed, func(one string) bool { return one == "*" || strings.EqualFold(one, name) })
}

// with takes in the standbys that are connected. One that is not may be the furthest behind, so it stays.
func (l looseStandbys) with(server origin, connected []standby, now int64) looseStandbys {
	next := looseStandbys{Timeline: server.timeline, Awaited: server.standbys}
	twice := namesakes(connected)
	if slices.Contains(twice, standby{}) {
		if next.TwiceSince = cmp.Or(l.TwiceSince, now); now-next.TwiceSince < deadSenderLasts.Microseconds() {
			twice = slices.DeleteFunc(twice, func(one standby) bool { return one.Slot == "" })
		}
	}
	for _, one := range slices.Concat(l.Seen, connected, twice) {
		if !next.awaits(one.Name) && !slices.Contains(next.Seen, one) {
			next.Seen = append(next.Seen, one)
		}
	}
	if server.standbys == "" || len(next.Seen) == 0 && next.TwiceSince == 0 {
		return looseStandbys{}
	}
	return next
}

// namesakes returns the slots of the standbys that share a name, since the primary waits for only one of them.
func namesakes(connected []standby) (slots []standby) {
	for i, one := range connected {
		for j, other := range connected {
			if i != j && strings.EqualFold(one.Name, other.Name) && (one.Slot == "" || other.Slot != "") {
				slots = append(slots, standby{Slot: one.Slot})
			}
		}
	}
	return slots
}

// mayInclude reports whether a promoted server can be one of them. Its own name is its cluster_name, which may be unset or copied, and so clears none.
func (l looseStandbys) mayInclude(promoted standby) bool {
	return slices.ContainsFunc(l.Seen, func(one standby) bool {
		return one.Slot == promoted.Slot || one.Name != "" && one.Name == promoted.Name
	})
}
