package checker

import (
	"time"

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
	// Tolerated would be violations, had three keys not been stolen or their route not been broken.
	Tolerated Violations `json:"tolerated"`

	RouteReport                         // Brindle's
	Routes      map[string]*RouteReport `json:"routes"`
	Brindle     LedgerReport            `json:"brindle"`
	// Destinations are the further ledgers. report.json has each at its top, by name.
	Destinations map[string]LedgerReport `json:"-"`

	Onward  Onward                       `json:"onward"`
	Fillers map[string]map[string]Filler `json:"fillers"` // by name, and then by route

	names []string // of the routes, in order
}

// RouteReport is what became of one route's transfers.
type RouteReport struct {
	// Broken says that it was judged by its caps and its Escrow alone, from some moment on.
	Broken bool `json:"broken"`

	Deposits Counts  `json:"deposits"`
	Burns    Counts  `json:"burns"`
	Drained  bool    `json:"drained"`
	Mint     Latency `json:"mint"`
	Release  Latency `json:"release"`
	Refund   Latency `json:"refund"`
	// Payments are the requests to the gateway. Those that are not instant are among the deposits and burns too.
	Payments Payments `json:"payments"`
	Fast     Fast     `json:"fast"`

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
	Ashgrove LedgerReport `json:"ashgrove"` // whose pauses and gas are those of this route's Vault
}

// verdict is all that one route adds to a Report.
type verdict struct {
	RouteReport
	destination LedgerReport
	fillers     map[string]Filler
	played      *scenario.Scenario
	*replay     // which has the violations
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

// replay begins the route's verdict, and judge completes it once the legs of onward transfers have been joined. Both need the checker's lock.
func (c *Checker) replay(sent record.Record) *verdict {
	s := c.schedule.Scenario
	var stolenFrom time.Time
	if at, stolen := s.QuorumStolenAt(); stolen {
		stolenFrom = sent.Start.Add(at)
	}
	r := newReplay(c.ledgers, newTill(s, sent), stolenFrom)
	_, r.mayBreak = s.Expectations()
	r.run()
	return &verdict{replay: r, played: s}
}

func (c *Checker) judge(report *verdict, sent record.Record, onward *journeys) {
	r, s := report.replay, report.played
	expect, _ := s.Expectations()
	requests := r.newCashier(c.schedule, sent, onward)

	ashgrove, brindle := r.sides[protocol.Ashgrove], r.sides[protocol.Brindle]
	report.RouteReport = RouteReport{
		Broken:   !r.brokenFrom.IsZero(),
		Deposits: r.checkOffer(ashgrove, c.schedule, sent, requests),
		Burns:    r.checkOffer(brindle, c.schedule, sent, requests),
		Ashgrove: r.describe(ashgrove, s, sent.Start),
		Paused:   ashgrove.tip.paused && brindle.tip.paused,
	}
	report.destination, report.Payments = r.describe(brindle, s, sent.Start), requests.total()
	mints, refunds := r.samples(ashgrove, sent.Start)
	releases, _ := r.samples(brindle, sent.Start)
	report.Mint, report.Release, report.Refund = latencyOf(mints), latencyOf(releases), latencyOf(refunds)
	report.PauseAfter = max(report.Ashgrove.PauseAfter, report.destination.PauseAfter)
	minted, expired := r.stolen(brindle)
	paidOut, _ := r.stolen(ashgrove)
	report.Stolen.Minted, report.Stolen.PaidOut, report.Stolen.Expired = units(minted), units(paidOut), units(expired)
	report.CapSpent.Mint, report.CapSpent.Payout = units(brindle.tip.spentInLastDay()), units(ashgrove.tip.spentInLastDay())
	report.Reserve.Supply, report.Reserve.InFlight = units(r.supply()), units(r.inFlight)
	report.Reserve.Backing, report.Reserve.Owed = units(r.backing()), units(ashgrove.tip.owed)

	unended := r.unended()
	report.Drained = len(unended) == 0
	report.Fast, report.fillers = r.fastClock.reading(), r.fillers(brindle, s)
	report.checkExpectations(expect, unended)
	report.checkFillers(expect, s.Fillers)
	report.checkPauses(expect, s)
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

func units(amount int64) float64 { return float64(amount) / scenario.Unit }
