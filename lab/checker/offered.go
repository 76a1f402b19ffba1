package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// A run has offered its load if nearly all of it was sent on time and soon
// included, and all of it was included in the end.
const (
	sendTolerance  = 5 * time.Second
	lateSendShare  = 0.01
	queueTolerance = 30 * time.Second // and graceBlocks block times
	slowQueueShare = 0.05
	// graceBlocks is how many blocks a transfer may have missed when the run ends.
	graceBlocks = 3
	// recoveryBlocks takes its place on a ledger that the scenario disturbs.
	recoveryBlocks = 15
)

// Counts follows the scheduled transfers of one direction. The gateway's refills take the place of its instant payments.
type Counts struct {
	Scheduled int `json:"scheduled"`
	Included  int `json:"included"`  // on the surviving branch
	Finalized int `json:"finalized"` // of those included
	Ended     int `json:"ended"`     // of those finalized: credited, refunded or recorded as owed
	Dropped   int `json:"dropped"`   // for good, by a reorg
	Refused   int `json:"refused"`   // by a paused bridge, or by the gateway
	Owed      int `json:"owed"`      // of those ended

	SendLagP99   Seconds `json:"send_lag_p99_s"`  // from the schedule to the first attempt
	InclusionP99 Seconds `json:"inclusion_p99_s"` // from the schedule to the first block
}

// offer checks one ledger's share of the load.
type offer struct {
	*replay
	*side
	played    *scenario.Scenario
	start     time.Time
	blockTime time.Duration
	disturbed bool                 // the scenario stops the ledger or its validators
	reverts   map[common.Hash]bool // true if the bridge was paused

	counts           Counts
	late, slow       []*common.Hash
	sendLag, waiting []Seconds
}

func (r *replay) checkOffer(s *side, schedule *scenario.Schedule, sent record.Record, requests *cashier) Counts {
	o := offer{
		replay: r, side: s, played: schedule.Scenario, start: sent.Start,
		blockTime: schedule.Scenario.Ledger(s.chain).BlockTime.Duration,
		disturbed: disturbs(schedule.Scenario, s.chain),
		reverts:   map[common.Hash]bool{},
	}
	for b := s.tip; b != nil; b = b.parent {
		for _, tx := range b.reverted {
			o.reverts[tx.tx] = tx.whilePaused
		}
	}
	for i, scheduled := range schedule.Transfers[s.chain] {
		if !scheduled.Instant {
			o.counts.Scheduled++
		}
		if all := sent.Sent[s.chain]; i >= len(all) || all[i].Transfer != scheduled || !isOffered(all[i]) {
			o.fail(fmt.Sprintf("the transfer due at %s was never sent", scheduled.At.Round(time.Millisecond)))
		} else if scheduled.ViaGateway {
			o.followRequest(requests.follow(s.chain, &all[i]))
		} else {
			o.follow(&all[i])
		}
	}
	for _, refill := range s.refills() {
		o.counts.Scheduled++
		o.count(refill)
	}
	if total := float64(len(schedule.Transfers[s.chain])); float64(len(o.late)) > lateSendShare*total {
		o.fail(fmt.Sprintf("%d of %.0f transfers were sent more than %s late", len(o.late), total, sendTolerance), o.late...)
	} else if !o.disturbed && float64(len(o.slow)) > slowQueueShare*total {
		o.fail(fmt.Sprintf("the ledger fell behind: %d of %.0f transfers waited more than %s for a block", len(o.slow), total, o.patience()), o.slow...)
	}
	o.counts.SendLagP99, o.counts.InclusionP99 = p99Of(o.sendLag), p99Of(o.waiting)
	return o.counts
}

// isOffered is true of an order that still waited for its sender's earlier ones to be acknowledged, too.
func isOffered(sent record.Sent) bool { return sent.Attempts > 0 || sent.Number > 0 && sent.SentAt > 0 }

func (o *offer) patience() time.Duration { return queueTolerance + graceBlocks*o.blockTime }

func (o *offer) fail(message string, txs ...*common.Hash) {
	o.report(LoadNotOffered, o.start, fmt.Sprintf("on %s, %s", o.name, message), txs...)
}

func (o *offer) timeSending(sent *record.Sent) {
	o.sendLag = append(o.sendLag, Seconds((sent.SentAt - sent.At).Seconds()))
	if sent.SentAt-sent.At > sendTolerance {
		o.late = append(o.late, &sent.Tx)
	}
}

// followRequest counts a request that the cashier has judged. Its wait for a block is the gateway's, and not the ledger's.
func (o *offer) followRequest(f fate) {
	o.timeSending(f.Sent)
	o.timeFast(f.Transfer, f.transfer, f.Exchange.Refusal != 0)
	switch {
	case f.transfer != nil:
		o.checkForm(f.Sent, f.transfer)
		f.transfer.submitted = o.start.Add(f.At)
		o.waiting = append(o.waiting, Seconds(f.first.published.Sub(f.transfer.submitted).Seconds()))
		o.count(f.transfer)
	case !f.Instant && (f.isRightlyFailed() || f.Exchange.Refusal != 0):
		o.counts.Refused++
	}
}

func (o *offer) follow(sent *record.Sent) {
	o.timeSending(sent)
	waitingSince := o.start.Add(sent.SentAt)
	t := o.transfers[origin{sent.Tx, sent.Nth}]
	if t != nil {
		t.submitted = waitingSince
		wait := t.included.published.Sub(o.start.Add(sent.At))
		if o.waiting = append(o.waiting, Seconds(wait.Seconds())); wait > o.patience() {
			o.slow = append(o.slow, &sent.Tx)
		}
		if t.orphaned != nil {
			waitingSince = t.orphaned.published
		}
	}
	whilePaused, reverted := o.reverts[sent.Tx]
	o.timeFast(sent.Transfer, t, o.dropped[sent.Tx] || whilePaused)
	switch {
	case t != nil && t.queuedIn != nil:
		o.checkTerms(sent, t)
		o.checkForm(sent, t)
		o.count(t)
	case o.dropped[sent.Tx]:
		o.counts.Dropped++
	case reverted && whilePaused:
		o.counts.Refused++
	case reverted:
		o.fail("a transfer reverted though the bridge was not paused", &sent.Tx)
	case o.overdue(waitingSince):
		o.fail(fmt.Sprintf("the transfer due at %s is in no block (last error: %q)", sent.At.Round(time.Millisecond), sent.LastError), &sent.Tx)
	}
}

func (o *offer) checkTerms(sent *record.Sent, t *transfer) {
	if asked := (terms{t.entry.kind, t.entry.sender, sent.To, int64(sent.Amount)}); asked != t.entry.terms || sent.From != t.entry.owner {
		o.report(BrokenRule, t.queuedIn.published, fmt.Sprintf("a %s was queued as a %s from %s", asked, t.entry.terms, t.entry.owner), &sent.Tx)
	}
}

// checkForm holds a transfer to the fee that its user offered, and to the last ledger that its user named.
func (o *offer) checkForm(sent *record.Sent, t *transfer) {
	e, wrong := t.entry, ""
	switch {
	case sent.IsFast != (e.lot != nil) || sent.IsFast && o.fast[e.lotPlace()].fee > int64(o.played.Fillers.Fee(sent.Amount)):
		wrong = "another offer to fillers"
	case sent.IsOnward != e.isOnward || sent.IsOnward && o.routeOf(e.detail) != int(sent.OnwardTo):
		wrong = "another last ledger"
	case sent.IsOnward && e.sender != sent.From:
		wrong = "another refund address"
	default:
		return
	}
	o.report(BrokenRule, t.queuedIn.published, fmt.Sprintf("a %s was queued with %s than its user gave", e.terms, wrong), e.tx)
}

func (o *offer) count(t *transfer) {
	o.counts.Included++
	if t.final == nil {
		return
	}
	o.counts.Finalized++
	if end := t.ending(); end != nil {
		o.counts.Ended++
		if end.outcome == parked {
			o.counts.Owed++
		}
	}
}

// overdue tells whether a transaction that has waited since then should be in a block by now.
func (o *offer) overdue(since time.Time) bool {
	if !o.disturbed {
		// By the clock, not by blocks: a ledger that stopped unasked is no excuse.
		return o.lastPublished().Sub(since) > graceBlocks*o.blockTime+sendTolerance
	}
	return len(o.blocks) >= recoveryBlocks && o.blocks[len(o.blocks)-recoveryBlocks].published.After(since)
}

func (r *replay) lastPublished() time.Time {
	return slices.MaxFunc([]time.Time{r.sides[0].tip.published, r.sides[1].tip.published}, time.Time.Compare)
}

func disturbs(s *scenario.Scenario, chain protocol.Side) bool {
	for _, fault := range s.Faults {
		for _, target := range fault.Target {
			kind := target.Kind()
			onLedger := kind == scenario.WholeLedger || kind == scenario.Validator || kind == scenario.Leader
			if onLedger && target.Ledger() == s.LedgerName(chain) && fault.Do != scenario.Reorg && fault.Do != scenario.Counterfeit {
				return true
			}
		}
	}
	return false
}
