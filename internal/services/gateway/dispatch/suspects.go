package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/gateway/store"
)

// suspects rations the payments whose last request to the hook failed. Each gets a request of its own, which may time out.
type suspects struct {
	// extra is how many a page may have beyond one round's. It grows while no request fails.
	extra   int
	askedAt map[int64]time.Time // by Seq
}

func isSuspect(p *store.Payment) bool { return p.Deferral == forScreening }

// ration parts a page from the suspects for which it has no room. Those that have not failed alone go first, and the newest of them.
func (s *suspects) ration(due []store.Payment, now time.Time) (page, rest []store.Payment) {
	for i := range due {
		if isSuspect(&due[i]) {
			rest = append(rest, due[i])
		} else {
			page = append(page, due[i])
		}
	}
	maps.DeleteFunc(s.askedAt, func(_ int64, at time.Time) bool { return now.Sub(at) > time.Hour })
	slices.SortFunc(rest, func(a, b store.Payment) int {
		return cmp.Or(s.askedAt[a.Seq].Compare(s.askedAt[b.Seq]), cmp.Compare(b.Seq, a.Seq))
	})
	for range min(len(rest), hookConnections+s.extra) {
		s.askedAt[rest[0].Seq] = now
		page, rest = append(page, rest[0]), rest[1:]
	}
	slices.SortFunc(page, func(a, b store.Payment) int { return cmp.Compare(a.Seq, b.Seq) })
	return page, rest
}

func (s *suspects) note(ended round) {
	if s.extra = 2 * (len(ended.allowed) + len(ended.verdicts)); ended.err != nil {
		s.extra = 0
	}
	s.extra = min(s.extra, 3*hookConnections)
}
