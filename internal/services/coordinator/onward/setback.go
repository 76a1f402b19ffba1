package onward

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	// A second route that has refused a call is tried again after closedFor, and one that is unknown after unknownFor.
	// A parcel that cannot go on is tried again after the first, and then ever less often up to the second.
	closedFor, unknownFor = 5 * time.Second, time.Minute
	// A refund address that the token has refused is tried again after leastRefusedFor, and then ever less often.
	leastRefusedFor, mostRefusedFor = 15 * time.Second, 30 * time.Minute
	// offerAgainAfter is the rest of a parcel that the second Vault has passed over twice, against what its terms say.
	offerAgainAfter = 20 * time.Minute
)

// setback has the transfers to leave out of calls for a while.
type setback struct {
	transfers *big.Int
	until     time.Time
	pause     time.Duration
}

// obstacle is why a parcel cannot go on, or a second route takes nothing, and when to try it again.
type obstacle struct {
	reason string
	until  time.Time
	pause  time.Duration
}

// judge learns from a trial that has failed. It returns an error if nothing is set back, so that the call is tried at the next step.
func (c *Carrier) judge(t trial, now time.Time) error {
	s, first := t.from, t.parcels[0]
	if errors.Is(t.err, errNoCoin) {
		c.sender.DecayFee() // Otherwise only a success lowers the fees, so a rival could bid them above our balance for good.
	}
	switch {
	case t.unpayable != nil:
		first.isStale, s.isLevel = true, false // A rival may have given them back.
		if first.refuse(t.unpayable, now) {
			s.Log.Warn("the token will not pay some refund addresses; they stay owed", "parcel", first.id, "transfers", len(setBits(t.unpayable)))
		}
	case t.back == nil && t.isSingledOut:
		s.hold(t.call, t.err, now)
	case ethrpc.IsRevert(t.err):
		pause := closedFor
		switch revert, _ := errors.AsType[bridge.Revert](t.err); revert.Name {
		case "NoRoute":
			pause = unknownFor
		case "NothingWaiting":
			s.doubt()
			s.isLevel = false
		}
		s.close(t.chainID(), t.err, now, pause)
	default:
		return fmt.Errorf("call the Forwarder %s from %s: %w", s.Forwarder, c.sender.Address(), t.err)
	}
	return nil
}

// hold leaves some parcels to wait, while the others for their ledger go on.
func (s *shelf) hold(failed call, cause error, now time.Time) {
	isNews := false
	for _, p := range failed.parcels {
		pause := min(max(2*p.held.pause, closedFor), unknownFor)
		isNews, p.held = isNews || p.held.pause == 0, obstacle{cause.Error(), now.Add(pause), pause}
	}
	if isNews {
		s.Log.Warn("some onward transfers cannot go on, and go back if that takes an hour", "chain_id", failed.chainID(), "transfers", failed.size(), "reason", cause)
	}
}

// refuse sets some transfers back, and reports whether they are the parcel's first.
func (p *parcel) refuse(transfers *big.Int, now time.Time) (isFirst bool) {
	r := &p.refused
	if now.Before(r.until) {
		r.transfers = new(big.Int).Or(r.transfers, transfers)
		return false
	}
	isFirst, r.pause = r.pause == 0, min(max(2*r.pause, leastRefusedFor), mostRefusedFor)
	r.transfers, r.until = transfers, now.Add(r.pause)
	return isFirst
}

// close leaves a ledger's parcels to wait, until its route takes them or their hour is over.
func (s *shelf) close(chainID uint64, cause error, now time.Time, pause time.Duration) {
	maps.DeleteFunc(s.closed, func(_ uint64, o obstacle) bool { return o.isOver(now) })
	if _, isKnown := s.closed[chainID]; !isKnown {
		s.Log.Warn("onward transfers wait for their second route, and go back if that takes an hour", "chain_id", chainID, "reason", cause)
	}
	s.closed[chainID] = obstacle{reason: cause.Error(), until: now.Add(pause)}
}

// isOver reports that the route has had time to refuse again, and has not.
func (o obstacle) isOver(now time.Time) bool { return now.Sub(o.until) > 2*unknownFor }

// noteOffer follows a call of ours that has offered a parcel to the second Vault. Whatever still waits was passed over.
func (p *parcel) noteOffer(now time.Time) {
	if p.wasOffered, p.offers = true, p.offers+1; p.offers > 1 {
		p.held = obstacle{reason: "its Vault has passed a transfer over", until: now.Add(offerAgainAfter)}
	}
}

// forgetOffers follows a reorg, which may have undone them.
func (s *shelf) forgetOffers() {
	for _, p := range s.parcels {
		if p.offers > 1 {
			p.held = obstacle{}
		}
		p.offers = 0
	}
}
