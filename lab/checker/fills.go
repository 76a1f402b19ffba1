package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/scenario"
)

// lotPlace names a fast payment on every branch, and also if a reorg drops its deposit and that is sent again.
type lotPlace struct {
	lot common.Hash
	nth int
}

func (e *entry) lotPlace() lotPlace { return lotPlace{e.lot.id, int(e.number - e.lot.first)} }

// fastPayment is one payment of a lot that Ashgrove has offered, on any branch so far.
type fastPayment struct {
	terms
	fee       int64
	transfers []*transfer // that have carried it
	// firstFill is the first block to have filled it, on any branch.
	firstFill *block
	// steps are its fills and its mints on the destination's present branch, in order.
	steps []fastStep
}

type fastStep struct {
	in     *block
	tx     *common.Hash
	isFill bool
	filler common.Address // who paid or was repaid; zero for a mint to the recipient
}

// offerFast notes a fast deposit that has been queued.
func (r *replay) offerFast(t *transfer) {
	at := t.entry.lotPlace()
	if r.fast[at] == nil {
		r.fast[at] = &fastPayment{terms: t.entry.terms, fee: t.entry.amount * t.entry.lot.feeBPS / 10_000}
	}
	r.fast[at].transfers = append(r.fast[at].transfers, t)
}

// applyFills checks that each fill paid its recipient all but the fee, and that nothing had credited the recipient before.
// A fill of a lot that nobody has offered is its filler's loss.
func (r *replay) applyFills(s *side, b *block, f filling) {
	unclaimed := multiset[move]{}
	for _, m := range f.moves {
		unclaimed[m]++
	}
	for _, filled := range f.fills {
		for _, nth := range filled.paid {
			p := r.fast[lotPlace{filled.lot, nth}]
			if p == nil {
				continue
			}
			if !unclaimed.take(move{filled.filler, p.recipient, p.amount - p.fee}) {
				r.report(BadFill, b.published, fmt.Sprintf("%s block %d filled a %s, and the token shows no credit of %s",
					s.name, b.number, p.terms, dollars(p.amount-p.fee)), f.tx)
			}
			if r.step(s, p, fastStep{b, f.tx, true, filled.filler}); p.firstFill == nil {
				p.firstFill = b
			}
		}
	}
}

// mintFast checks a fast deposit's mint against its fill.
func (r *replay) mintFast(s *side, b *block, d *delivery) {
	if p := r.fast[d.lotPlace()]; p != nil && d.outcome == credited {
		r.step(s, p, fastStep{b, d.tx, false, d.filler()})
	}
}

// step allows a fill and then its repayment, or a mint to the recipient alone.
func (r *replay) step(s *side, p *fastPayment, next fastStep) {
	what := fmt.Sprintf("%s block %d ", s.name, next.in.number)
	isRepayment := !next.isFill && next.filler != common.Address{}
	switch {
	case isRepayment && (len(p.steps) != 1 || !p.steps[0].isFill || p.steps[0].filler != next.filler):
		r.report(BadFill, next.in.published, what+fmt.Sprintf("minted a %s to %s, which was not owed it", p.terms, next.filler), next.tx)
	case !isRepayment && len(p.steps) > 0 && (next.isFill || p.steps[0].isFill): // Two mints are a finding of the inbox's.
		r.report(CreditedTwice, next.in.published, what+fmt.Sprintf("credited a %s that block %d had credited", p.terms, p.steps[0].in.number), p.steps[0].tx, next.tx)
	}
	p.steps = append(p.steps, next)
	s.stepped[next.in] = append(s.stepped[next.in], p)
}

func (s *side) undoFills(b *block) {
	for _, p := range s.stepped[b] {
		p.steps = p.steps[:len(p.steps)-1]
	}
	delete(s.stepped, b)
}

// Fast times the fast deposits, from when each was due until the block that first credits its recipient.
type Fast struct {
	Count          int     `json:"count"`
	Filled         int     `json:"filled"`
	P50            Seconds `json:"p50_s"`
	P99            Seconds `json:"p99_s"`
	WorstMinuteP99 Seconds `json:"worst_minute_p99_s"`
}

// fastClock gathers the delays by the minute in which each deposit was due.
type fastClock struct {
	filled   int
	byMinute map[time.Duration][]Seconds
}

// timeFast takes a scheduled transfer, and the deposit that it became if any. It leaves out one that was turned away,
// and one that a reorg dropped for good before any fill.
func (o *offer) timeFast(scheduled scenario.Transfer, t *transfer, isGone bool) {
	if !scheduled.IsFast || scheduled.ToRefused {
		return
	}
	var first *block
	if t != nil && t.first != nil && t.first.outcome == credited {
		first = t.first.in
	}
	if t != nil && t.entry.lot != nil {
		if p := o.fast[t.entry.lotPlace()]; p != nil && p.firstFill != nil && (first == nil || !first.published.Before(p.firstFill.published)) {
			first = p.firstFill
			o.fastClock.filled++
		}
	}
	wait := never
	if first != nil {
		wait = Seconds(first.published.Sub(o.start.Add(scheduled.At)).Seconds())
	} else if isGone {
		return
	}
	o.fastClock.byMinute[scheduled.At/time.Minute] = append(o.fastClock.byMinute[scheduled.At/time.Minute], wait)
}

func (c fastClock) reading() Fast {
	var minutes []Seconds
	for _, delays := range c.byMinute {
		minutes = append(minutes, p99Of(delays))
	}
	all := spreadOf(slices.Concat(slices.Collect(maps.Values(c.byMinute))...))
	return Fast{all.Count, c.filled, all.P50, all.P99, spreadOf(minutes).Max}
}

// Filler is one filler's business on one route's surviving branches, in whole units.
type Filler struct {
	Paid   float64 `json:"paid"`
	Repaid float64 `json:"repaid"` // with its fees
	Lost   float64 `json:"lost"`   // the part of Paid for which it was never repaid
	// MostAtRisk is the most that it had paid at one time for deposits that were not final.
	MostAtRisk float64 `json:"most_at_risk"`
	Gas        uint64  `json:"gas"`
}

// fillerBooks are a Filler's, in base units.
type fillerBooks struct {
	paid, repaid, covered int64
	gas                   uint64
	risks                 []riskChange
}

type riskChange struct {
	at     time.Time
	amount int64
}

// fillers returns each filler's figures, under its name in the scenario, or else its address.
func (r *replay) fillers(s *side, played *scenario.Scenario) map[string]Filler {
	books, names := map[common.Address]*fillerBooks{}, map[common.Address]string{}
	for n := 1; n <= played.Fillers.Count; n++ {
		filler := scenario.FillerUser(n).Address()
		books[filler], names[filler] = &fillerBooks{}, fmt.Sprint("filler-", n)
	}
	for b := s.tip; b != nil; b = b.parent {
		for _, f := range b.fillings {
			filler := f.fills[0].filler
			if books[filler] == nil {
				books[filler], names[filler] = &fillerBooks{}, filler.Hex()
			}
			books[filler].gas += f.gas
			for _, m := range f.moves {
				if m.from == filler {
					books[filler].paid, books[filler].risks = books[filler].paid+m.amount, append(books[filler].risks, riskChange{b.published, m.amount})
				}
			}
		}
	}
	for _, p := range r.fast {
		if len(p.steps) > 0 && p.steps[0].isFill && books[p.steps[0].filler] != nil {
			books[p.steps[0].filler].add(p)
		}
	}
	all := map[string]Filler{}
	for filler, b := range books {
		all[names[filler]] = Filler{units(b.paid), units(b.repaid), units(b.paid - b.covered), units(b.mostAtRisk()), b.gas}
	}
	return all
}

// add takes a payment that the filler has filled.
func (b *fillerBooks) add(p *fastPayment) {
	filled := p.steps[0]
	if len(p.steps) > 1 && !p.steps[1].isFill && p.steps[1].filler == filled.filler {
		b.repaid, b.covered = b.repaid+p.amount, b.covered+p.amount-p.fee
	}
	if i := slices.IndexFunc(p.transfers, func(t *transfer) bool { return t.final != nil }); i >= 0 {
		safe := slices.MaxFunc([]time.Time{p.transfers[i].final.published, filled.in.published}, time.Time.Compare)
		b.risks = append(b.risks, riskChange{safe, p.fee - p.amount})
	}
}

func (b *fillerBooks) mostAtRisk() (most int64) {
	slices.SortFunc(b.risks, func(x, y riskChange) int { return cmp.Or(x.at.Compare(y.at), cmp.Compare(x.amount, y.amount)) })
	var atRisk int64
	for _, change := range b.risks {
		atRisk += change.amount
		most = max(most, atRisk)
	}
	return most
}
