package onward

import "time"

const (
	// recentBlocks hold the last hour of any ledger whose blocks are at least a quarter of a second apart.
	recentBlocks = 16_384
	// The recent blocks are searched again after leastRest, and then ever less often.
	leastRest, mostRest = time.Second, 5 * time.Minute
	// oldPageEvery paces the search of the older blocks, whose parcels can only be given back.
	oldPageEvery = 2 * time.Second
)

// search chooses the logs to read while a Forwarder has dollars that no known parcel explains. Anyone can send it some that nothing
// ever will, so a search may never end. It therefore has two passes, newest block first: a quick one that rests, and a slow one.
type search struct {
	recent, old pass
	rest        time.Duration
}

// pass has come down to the block reached, or has yet to begin if that is zero.
type pass struct {
	reached uint64
	nextAt  time.Time
}

func (s *search) isDue(now time.Time) bool {
	return !now.Before(s.recent.nextAt) || !now.Before(s.old.nextAt)
}

// hurry follows the news that more is missing than before. A pass that has begun goes on, or steady news would keep it from its end.
func (s *search) hurry() { s.recent.nextAt, s.rest = time.Time{}, 0 }

// step reads at most one page of span blocks, between the blocks first and head. It reports whether the quick pass has ended.
func (s *search) step(first, head, span uint64, now time.Time, read func(from, to uint64) error) (isOver bool, _ error) {
	firstRecent := max(head-min(recentBlocks, head), first)
	if !now.Before(s.old.nextAt) {
		if s.old.nextAt = now.Add(oldPageEvery); firstRecent == first {
			s.old.nextAt = now.Add(mostRest)
		} else if s.recent.reached != 0 || s.rest != 0 { // The newest page comes before any old one.
			isOver, err := s.old.step(first, firstRecent-1, span, read)
			if isOver {
				s.old.nextAt = now.Add(mostRest)
			}
			return false, err
		}
	}
	if now.Before(s.recent.nextAt) {
		return false, nil
	}
	isOver, err := s.recent.step(firstRecent, head, span, read)
	if isOver {
		s.rest = min(max(2*s.rest, leastRest), mostRest)
		s.recent.nextAt = now.Add(s.rest)
	}
	return isOver, err
}

func (p *pass) step(first, last, span uint64, read func(from, to uint64) error) (isOver bool, _ error) {
	if p.reached != 0 {
		last = min(p.reached-1, last)
	}
	from := max(last+1-min(span, last+1), first)
	if from <= last {
		if err := read(from, last); err != nil {
			return false, err
		}
	}
	if p.reached = from; from == first {
		p.reached = 0
	}
	return from == first, nil
}
