package checker

import (
	"fmt"
	"time"

	"trestle.example/trestle/lab/scenario"
)

// Flood follows the transfers of all the floods on one ledger, which the latency figures leave out.
type Flood struct {
	Scheduled int `json:"scheduled"`
	Included  int `json:"included"`
	Ended     int `json:"ended"`
	// FirstDeliveryAfter is the wait for the first delivery. It counts from the finality of the first transfer, or
	// from the last moment before that delivery at which a fault was due to end, whichever is later.
	FirstDeliveryAfter Seconds `json:"first_delivery_after_s"`
	// DrainRate is the transfers delivered in a second, from the first block that has any to the last.
	// It is zero if one block has them all.
	DrainRate float64 `json:"drain_rate"`
}

// checkFlood returns nil if the scenario does not flood the ledger.
func (r *replay) checkFlood(s *side, played *scenario.Scenario, start time.Time) *Flood {
	flood := &Flood{Scheduled: played.Flooded(s.chain), Included: s.tip.flooded, FirstDeliveryAfter: never}
	if flood.Scheduled == 0 {
		return nil
	}
	if flood.Included < flood.Scheduled && s.pausedAt.IsZero() {
		r.report(LoadNotOffered, start, fmt.Sprintf("on %s, only %d of the floods' %d transfers were queued", s.name, flood.Included, flood.Scheduled))
	}
	var first *transfer
	afterFirstBlock := 0
	for _, t := range s.outbox[laneOf(scenario.FloodAmount)] {
		if !t.entry.isFlood() || t.final == nil || t.ending() == nil {
			continue
		}
		if flood.Ended++; first == nil {
			first = t
		}
		if elapsed := t.credits[0].in.published.Sub(first.credits[0].in.published); elapsed > 0 {
			afterFirstBlock++
			flood.DrainRate = float64(afterFirstBlock) / elapsed.Seconds()
		}
	}
	if first != nil {
		flood.FirstDeliveryAfter = delay(waitBegan(first, played, start), first.first)
	}
	return flood
}

func waitBegan(t *transfer, played *scenario.Scenario, start time.Time) time.Time {
	began := t.final.published
	for _, fault := range played.Faults {
		ended := start.Add(fault.At.Duration + fault.For.Duration)
		if fault.For.Duration > 0 && ended.After(began) && ended.Before(t.first.in.published) {
			began = ended
		}
	}
	return began
}
