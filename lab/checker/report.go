package checker

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Report is the verdict on a run. Amounts are in whole units.
type Report struct {
	Name       string     `json:"name"`
	Seed       int64      `json:"seed"`
	OK         bool       `json:"ok"`
	Violations Violations `json:"violations"`
	// Tolerated would be violations, had three keys not been stolen.
	Tolerated Violations `json:"tolerated"`

	Deposits Counts  `json:"deposits"`
	Burns    Counts  `json:"burns"`
	Drained  bool    `json:"drained"`
	Mint     Latency `json:"mint"`
	Release  Latency `json:"release"`
	Refund   Latency `json:"refund"`
	// Payments are the requests to the gateway. Those that are not instant are among the deposits and burns too.
	Payments Payments `json:"payments"`

	Paused     bool    `json:"paused"` // both ledgers ended paused
	PauseAfter Seconds `json:"pause_after_s"`
	Stolen     struct {
		Minted  float64 `json:"minted"`
		PaidOut float64 `json:"paid_out"`
		// Expired is the part of Minted that was forged with a deadline in the past, and so spent no daily cap.
		Expired float64 `json:"expired"`
	} `json:"stolen"`
	CapSpent struct {
		Mint   float64 `json:"mint"`
		Payout float64 `json:"payout"`
	} `json:"cap_spent"`
	Reserve struct {
		Supply   float64 `json:"supply"`
		InFlight float64 `json:"in_flight"`
		Backing  float64 `json:"backing"`
		Owed     float64 `json:"owed"`
	} `json:"reserve"`
	Ashgrove LedgerReport `json:"ashgrove"`
	Brindle  LedgerReport `json:"brindle"`
}

// LedgerReport is what one ledger went through.
type LedgerReport struct {
	Height     uint64  `json:"height"`
	Reorgs     int     `json:"reorgs"`
	Orphans    int     `json:"orphans"`
	Paused     bool    `json:"paused"`
	PausedAt   Seconds `json:"paused_at_s"`   // when it was first paused, from the start of the run
	PauseAfter Seconds `json:"pause_after_s"` // the same, from the first forgery
	Gas        Gas     `json:"gas"`
	BlockUse
	Flood *Flood `json:"flood,omitempty"` // sent from this ledger
}

// Fail adds a violation that the caller found itself.
func (r *Report) Fail(kind Kind, message string) {
	r.OK = false
	r.Violations = append(r.Violations, &Violation{Kind: kind, Message: message, Count: 1, Transactions: []common.Hash{}})
}

// Report judges all that has been observed.
func (c *Checker) Report(sent record.Record) *Report {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.schedule.Scenario
	var stolenFrom time.Time
	if at, stolen := s.QuorumStolenAt(); stolen {
		stolenFrom = sent.Start.Add(at)
	}
	r := newReplay(c.ledgers, newTill(s, sent), stolenFrom)
	r.run()
	requests := r.newCashier(c.schedule, sent)

	ashgrove, brindle := r.sides[protocol.Ashgrove], r.sides[protocol.Brindle]
	report := &Report{
		Name:     s.Name,
		Seed:     s.Seed,
		Deposits: r.checkOffer(ashgrove, c.schedule, sent, requests),
		Burns:    r.checkOffer(brindle, c.schedule, sent, requests),
		Ashgrove: r.describe(ashgrove, s, sent.Start),
		Brindle:  r.describe(brindle, s, sent.Start),
		Paused:   ashgrove.tip.paused && brindle.tip.paused,
	}
	report.Payments = requests.total()
	mints, refunds := r.samples(ashgrove, sent.Start)
	releases, _ := r.samples(brindle, sent.Start)
	report.Mint, report.Release, report.Refund = latencyOf(mints), latencyOf(releases), latencyOf(refunds)
	report.PauseAfter = max(report.Ashgrove.PauseAfter, report.Brindle.PauseAfter)
	minted, expired := brindle.stolen()
	paidOut, _ := ashgrove.stolen()
	report.Stolen.Minted, report.Stolen.PaidOut, report.Stolen.Expired = units(minted), units(paidOut), units(expired)
	report.CapSpent.Mint, report.CapSpent.Payout = units(brindle.tip.spentInLastDay()), units(ashgrove.tip.spentInLastDay())
	report.Reserve.Supply, report.Reserve.InFlight = units(r.supply()), units(r.inFlight)
	report.Reserve.Backing, report.Reserve.Owed = units(r.backing()), units(ashgrove.tip.owed)

	unended := r.unended()
	report.Drained = len(unended) == 0
	report.Violations, report.Tolerated = r.violations, r.tolerated
	report.OK = len(report.Violations) == 0
	report.checkExpectations(s.Expect, unended)
	return report
}

func (r *replay) describe(s *side, played *scenario.Scenario, start time.Time) LedgerReport {
	l := LedgerReport{Height: s.tip.number, Reorgs: s.reorgs, Orphans: s.orphans, Paused: s.tip.paused, PausedAt: never, PauseAfter: never}
	l.Gas, l.BlockUse, l.Flood = s.tip.gas, s.blockUse(played, start), r.checkFlood(s, played, start)
	if !s.pausedAt.IsZero() {
		l.PausedAt = Seconds(s.pausedAt.Sub(start).Seconds())
		if !r.firstForgery.IsZero() {
			l.PauseAfter = Seconds(max(0, s.pausedAt.Sub(r.firstForgery)).Seconds())
		}
	}
	return l
}

// unended lists the finalized deposits and burns that have not reached their end.
func (r *replay) unended() (transfers []*transfer) {
	for _, s := range r.sides {
		for _, outbox := range s.outbox {
			for _, t := range outbox {
				if t.entry.kind != refund && t.final != nil && t.ending() == nil {
					transfers = append(transfers, t)
				}
			}
		}
	}
	return transfers
}

func (r *Report) checkExpectations(expect scenario.Expect, unended []*transfer) {
	if expect.Drained != nil && *expect.Drained && !r.Drained {
		r.OK = false
		for _, t := range unended {
			r.Violations.add(finding{kind: NotDrained, txs: []*common.Hash{t.tx()},
				message: fmt.Sprintf("a finalized %s, queued as %s, had not ended when the run did", t.entry.terms, t.entry.place)})
		}
	}
	if expect.Drained != nil && !*expect.Drained && r.Drained {
		r.Fail(Unexpected, "drained = false, but every finalized transfer ended")
	}
	checkLimit := func(key string, limit *scenario.Duration, got Seconds) {
		if limit != nil && float64(got) > limit.Seconds() { // Without transfers it is NaN, which exceeds nothing.
			r.Fail(Unexpected, fmt.Sprintf("%s is %s, and the limit is %s", key, got, limit))
		}
	}
	checkLimit("mint_p99", expect.MintP99, r.Mint.P99)
	checkLimit("release_p99", expect.ReleaseP99, r.Release.P99)
	checkLimit("accept_p99", expect.AcceptP99, r.Payments.AcceptP99)
	checkLimit("accept_max", expect.AcceptMax, r.Payments.AcceptMax)
	checkLimit("to_block_p99", expect.ToBlockP99, r.Payments.ToBlockP99)
	checkLimit("instant_p99", expect.InstantP99, r.Payments.InstantP99)
	checkLimit("worst_minute_p99 of mints", expect.WorstMinuteP99, r.Mint.WorstMinuteP99)
	checkLimit("worst_minute_p99 of releases", expect.WorstMinuteP99, r.Release.WorstMinuteP99)
	for lane := range lanes {
		checkLimit(fmt.Sprint("lane_p99 of mints in lane ", lane), expect.LaneP99, r.Mint.ByLane[lane].P99)
		checkLimit(fmt.Sprint("lane_p99 of releases in lane ", lane), expect.LaneP99, r.Release.ByLane[lane].P99)
	}
	checkLimit("redelivery_p99 of mints", expect.RedeliveryP99, r.Mint.Redelivery.P99)
	checkLimit("redelivery_p99 of releases", expect.RedeliveryP99, r.Release.Redelivery.P99)
	checkLimit("cleared_by of mints", expect.ClearedBy, r.Mint.ClearedAt)
	checkLimit("cleared_by of releases", expect.ClearedBy, r.Release.ClearedAt)
	if expect.Paused == nil {
		return
	}
	for chain, l := range []LedgerReport{r.Ashgrove, r.Brindle} {
		if *expect.Paused && !l.Paused {
			r.Fail(Unexpected, fmt.Sprintf("paused = true, but %s did not end paused", protocol.Side(chain)))
		}
		if !*expect.Paused && l.PausedAt != never {
			r.Fail(Unexpected, fmt.Sprintf("paused = false, but %s was paused at %s", protocol.Side(chain), l.PausedAt))
		}
	}
}

func units(amount int64) float64 { return float64(amount) / scenario.Unit }
