package checker

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func (r *verdict) checkExpectations(expect scenario.Expect, unended []*transfer) {
	if expect.Drained != nil && *expect.Drained && !r.Drained {
		for _, t := range unended {
			r.violations.add(finding{kind: NotDrained, txs: []*common.Hash{t.tx()},
				message: fmt.Sprintf("a finalized %s, queued as %s, had not ended when the run did", t.entry.terms, t.entry.place)})
		}
	}
	if expect.Drained != nil && !*expect.Drained && r.Drained {
		r.violations.addApart(Unexpected, "drained = false, but every finalized transfer ended")
	}
	checkLimit := func(key string, limit *scenario.Duration, got Seconds) {
		if limit != nil && float64(got) > limit.Seconds() { // Without transfers it is NaN, which exceeds nothing.
			r.violations.addApart(Unexpected, fmt.Sprintf("%s is %s, and the limit is %s", key, got, limit))
		}
	}
	checkLimit("mint_p99", expect.MintP99, r.Mint.P99)
	checkLimit("release_p99", expect.ReleaseP99, r.Release.P99)
	checkLimit("accept_p99", expect.AcceptP99, r.Payments.AcceptP99)
	checkLimit("accept_max", expect.AcceptMax, r.Payments.AcceptMax)
	checkLimit("to_block_p99", expect.ToBlockP99, r.Payments.ToBlockP99)
	checkLimit("webhook_p99", expect.WebhookP99, r.Payments.WebhookP99)
	checkLimit("fast_p99", expect.FastP99, r.Fast.P99)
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
}

func (r *verdict) checkFillers(expect scenario.Expect, settings scenario.Fillers) {
	for _, name := range slices.Sorted(maps.Keys(r.fillers)) {
		filler := r.fillers[name]
		if expect.FillerLoss != nil && filler.Lost > float64(*expect.FillerLoss) {
			r.violations.addApart(Unexpected, fmt.Sprintf("filler_loss of %s is %g, and the limit is %d", name, filler.Lost, *expect.FillerLoss))
		}
		if settings.MaxAtRisk > 0 && filler.MostAtRisk > float64(settings.MaxAtRisk) {
			r.violations.addApart(BadFill, fmt.Sprintf("%s had %g at risk, and max_at_risk is %d", name, filler.MostAtRisk, settings.MaxAtRisk))
		}
	}
}

func (r *verdict) checkPauses(expect scenario.Expect, route *scenario.Scenario) {
	if expect.Paused == nil {
		return
	}
	for chain, l := range []LedgerReport{r.Ashgrove, r.destination} {
		if *expect.Paused && !l.Paused {
			r.violations.addApart(Unexpected, fmt.Sprintf("paused = true, but %s did not end paused", route.LedgerName(protocol.Side(chain))))
		}
		if !*expect.Paused && l.PausedAt != never {
			r.violations.addApart(Unexpected, fmt.Sprintf("paused = false, but %s was paused at %s", route.LedgerName(protocol.Side(chain)), l.PausedAt))
		}
	}
}
