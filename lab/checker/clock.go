package checker

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"trestle.example/trestle/lab/scenario"
)

// Seconds is a delay. Infinite and not applicable (NaN) are both null in JSON.
type Seconds float64

var (
	never         = Seconds(math.Inf(1))
	notApplicable = Seconds(math.NaN())
)

func (s Seconds) finite() bool { return !math.IsInf(float64(s), 0) && !math.IsNaN(float64(s)) }

// MarshalJSON keeps milliseconds.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if !s.finite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(s)*1000) / 1000)
}

// UnmarshalJSON reads null as infinite, so that no limit is met by mistake.
func (s *Seconds) UnmarshalJSON(text []byte) error {
	*s = never
	return json.Unmarshal(text, (*float64)(s))
}

func (s Seconds) String() string {
	switch {
	case s == never:
		return "never"
	case !s.finite():
		return "-"
	case s < 1:
		return fmt.Sprintf("%.3fs", float64(s))
	}
	return fmt.Sprintf("%.2fs", float64(s))
}

// Spread describes delays, which run from finality to first delivery unless a field says otherwise.
type Spread struct {
	Count       int     `json:"count"`
	Undelivered int     `json:"undelivered"` // of Count; they are infinitely late
	P50         Seconds `json:"p50_s"`
	P99         Seconds `json:"p99_s"`
	Max         Seconds `json:"max_s"`
}

// Latency is the clock's reading for mints, releases or refunds.
type Latency struct {
	Spread
	WorstMinuteP99 Seconds       `json:"worst_minute_p99_s"`
	SurvivingP99   Seconds       `json:"surviving_p99_s"`
	FromSubmitP99  Seconds       `json:"from_submit_p99_s"`
	ByLane         [lanes]Spread `json:"by_lane"`
	Series         []Point       `json:"series"`
	// Redelivery covers the transfers whose delivery a reorg undid. Each counts once, with its longest time from such a reorg to the next delivery.
	Redelivery Spread `json:"redelivery"`
	// ClearedAt is when the last transfer that had waited over 30 s was delivered, from the start of the run.
	ClearedAt Seconds `json:"cleared_at_s"`
	// SustainedRate is the transfers delivered in a second, from the block that has the first tenth of them delivered to
	// the block that has nine tenths. It is zero if those are one block.
	SustainedRate float64 `json:"sustained_rate"`
}

// Point covers the transfers that became final in one second of the run.
type Point struct {
	Second int `json:"t_s"`
	Spread
}

// sample is one finalized transfer's timing.
type sample struct {
	lane                         int
	finalAt                      time.Duration // from the start of the run
	first, surviving, fromSubmit Seconds
	redelivery                   Seconds // not applicable unless a reorg undid a delivery
	deliveredIn                  *block  // first; nil if never
}

// samples times every transfer that is final on the surviving branch. A deposit
// that was skipped, or is bound to be, is timed apart, to its refund. Floods and counterfeits are left out.
func (r *replay) samples(s *side, start time.Time) (direct, refunded []sample) {
	for lane, outbox := range s.outbox {
		for _, t := range outbox {
			if t.final == nil || t.entry.kind == refund || t.entry.isFlood() || s.isCounterfeited(t.entry) {
				continue
			}
			first, isRefund := t.first, t.entry.kind == deposit && r.other(s).refusable[t.entry.recipient]
			if first != nil {
				isRefund = first.outcome == skipped
			}
			if isRefund {
				if first = nil; t.refund != nil {
					first = t.refund.first
				}
			}
			timed := sample{
				lane:       lane,
				finalAt:    t.final.published.Sub(start),
				first:      delay(t.final.published, first),
				surviving:  delay(t.final.published, t.ending()),
				fromSubmit: delay(t.submitted, first),
				redelivery: t.redelivery(),
			}
			if first != nil {
				timed.deliveredIn = first.in
			}
			if isRefund {
				refunded = append(refunded, timed)
			} else {
				direct = append(direct, timed)
			}
		}
	}
	return direct, refunded
}

func (t *transfer) redelivery() Seconds {
	switch {
	case t.undoneAt.IsZero():
		return notApplicable
	case len(t.credits) == 0:
		return never
	}
	return t.redoneIn
}

func delay(from time.Time, to *credit) Seconds {
	switch {
	case from.IsZero():
		return notApplicable
	case to == nil:
		return never
	}
	return Seconds(to.in.published.Sub(from).Seconds())
}

func latencyOf(samples []sample) Latency {
	var first, surviving, fromSubmit, redelivery []Seconds
	var byLane [lanes][]Seconds
	byMinute, bySecond := map[int][]Seconds{}, map[int][]Seconds{}
	var clearedAt Seconds
	for _, s := range samples {
		if s.first > Seconds(scenario.BacklogAge.Seconds()) {
			clearedAt = max(clearedAt, Seconds(s.finalAt.Seconds())+s.first)
		}
		first, surviving = append(first, s.first), append(surviving, s.surviving)
		if !math.IsNaN(float64(s.fromSubmit)) {
			fromSubmit = append(fromSubmit, s.fromSubmit)
		}
		if !math.IsNaN(float64(s.redelivery)) {
			redelivery = append(redelivery, s.redelivery)
		}
		minute, second := int(s.finalAt/time.Minute), int(s.finalAt/time.Second)
		byLane[s.lane] = append(byLane[s.lane], s.first)
		byMinute[minute] = append(byMinute[minute], s.first)
		bySecond[second] = append(bySecond[second], s.first)
	}
	latency := Latency{Spread: spreadOf(first), SurvivingP99: p99Of(surviving), FromSubmitP99: p99Of(fromSubmit), Series: []Point{}}
	latency.Redelivery, latency.ClearedAt, latency.SustainedRate = spreadOf(redelivery), clearedAt, sustainedRate(samples)
	for lane, delays := range byLane {
		latency.ByLane[lane] = spreadOf(delays)
	}
	var minutes []Seconds
	for _, delays := range byMinute {
		minutes = append(minutes, p99Of(delays))
	}
	latency.WorstMinuteP99 = spreadOf(minutes).Max
	for _, second := range slices.Sorted(maps.Keys(bySecond)) {
		latency.Series = append(latency.Series, Point{second, spreadOf(bySecond[second])})
	}
	return latency
}

// sustainedRate leaves out both ends of a run, where only some of the lanes deliver.
func sustainedRate(samples []sample) float64 {
	var times []time.Time
	for _, s := range samples {
		if s.deliveredIn != nil {
			times = append(times, s.deliveredIn.published)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.SortFunc(times, time.Time.Compare)
	from, to := times[len(times)/10], times[len(times)-1-len(times)/10]
	if from.Equal(to) {
		return 0
	}
	between := slices.DeleteFunc(times, func(at time.Time) bool { return !at.After(from) || at.After(to) })
	return math.Round(10*float64(len(between))/to.Sub(from).Seconds()) / 10
}

// spreadOf sorts delays in place.
func spreadOf(delays []Seconds) Spread {
	slices.Sort(delays)
	// The nearest rank, so that a percentile is always a delay that some transfer had.
	percentile := func(percent int) Seconds {
		if len(delays) == 0 {
			return notApplicable
		}
		return delays[(len(delays)*percent+99)/100-1]
	}
	delivered, _ := slices.BinarySearch(delays, never)
	return Spread{len(delays), len(delays) - delivered, percentile(50), percentile(99), percentile(100)}
}

func p99Of(delays []Seconds) Seconds { return spreadOf(delays).P99 }
