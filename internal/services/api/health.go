package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	lateAfter    = index.LateAfter
	stalledAfter = 60 * time.Second

	measureEvery = 250 * time.Millisecond
	// maxMeasurementAge is how old the last reading of the backlogs may be before the view counts as stale.
	maxMeasurementAge = 5 * time.Second
)

// The values of Health.Health.
const (
	healthOK       = "ok"
	healthDegraded = "degraded"
	healthStalled  = "stalled"
	healthPaused   = "paused"
)

// healthStates lists the states from best to worst.
var healthStates = []string{healthOK, healthDegraded, healthStalled, healthPaused}

// healthReasons lists those of worstProblem, the most serious first.
var healthReasons = []string{"pause", "stale", "handover", "repair", "token", "backing", "quorum", "delivery", "finality", "cap", "closed", "signers"}

var (
	errNotMeasured    = errors.New("it has not read the backlog from its index lately")
	errFinalityUnseen = errors.New("it did not see when a waiting transfer became final")
	errCapsUnseen     = errors.New("it did not see whether the caps have held a waiting transfer")
	errUnheard        = errors.New("it has just started, and has yet to hear from the signers")
)

// conditions are the facts that decide one direction's health and its expected times.
type conditions struct {
	deployment protocol.Deployment // for the names of the ledgers
	queue
	isMeasured           bool // lately
	direction            protocol.Direction
	paused, tokenStopped bool
	// mintStop keeps deposits from being delivered, and burns from being sent.
	mintStop bridge.MintStop
	mintRoom protocol.Amount
	// closed means that the source takes no new transfers, and unopened that the destination takes no deliveries yet.
	closed, unopened bool
	stale            error
	// signing counts the signers that are keeping up.
	signing, threshold int
	// tagLag is about how old the source's newest final block is, if the source is final by a tag.
	tagLag time.Duration
}

func (s *server) conditions(direction protocol.Direction) conditions {
	source := direction.Source()
	c := conditions{deployment: s.contracts, direction: direction, stale: s.behind()}
	if m := s.measured.Load(); m != nil {
		c.queue, c.isMeasured = m.queues[source], s.now().Sub(m.takenAt) <= maxMeasurementAge
	}
	for _, ledger := range s.ledgers {
		if tip := ledger.tip(); tip != nil && tip.State != nil && tip.State.Paused {
			c.paused = true
		}
		// Where max_head_age allows a ledger to idle, nothing else shows that its nodes or its tag are out of reach.
		if last := ledger.sighting(); c.stale == nil && last != nil && s.now().Sub(last.at) > lateAfter {
			c.stale = fmt.Errorf("it has not been able to follow %s lately", ledger.name)
		}
	}
	if c.stale == nil && !c.isMeasured {
		c.stale = errNotMeasured
	}
	if c.stale == nil && c.mayLag {
		c.stale = fmt.Errorf("%s has delivered transfers that its nodes of %s do not show yet", s.contracts.Name(source.Other()), s.contracts.Name(source))
	}
	if c.stale == nil && c.mayBeLonger {
		c.stale = errFinalityUnseen
	}
	if c.stale == nil && c.hangsOnUnseenCaps() {
		c.stale = errCapsUnseen
	}
	if tips, err := s.store.Tips(); err == nil {
		inbox := tips[source.Other()].State
		c.tokenStopped, c.threshold = inbox.TokenStopped, int(inbox.Threshold)
		c.mintStop, c.mintRoom = tips[protocol.Brindle].State.MintStop, inbox.MintRoom
		if direction == protocol.Deposits {
			c.lacks = cmp.Or(c.lacks, tips[protocol.Brindle].Lacks(protocol.Brindle, 1))
		}
		c.closed, c.unopened = isClosed(source, tips[source].State), inbox.InPhase() == bridge.Waiting
		c.tagLag = s.store.History(source).TagLag()
		hasPending := s.tallies[source].hasPending() // It is read first, so that the count is no older.
		c.signing = s.tallies[source].keepingUp(inbox.Signers, tips[source].Number, s.store.History(source).BlockTime())
		if c.stale == nil && hasPending && c.signing <= c.threshold {
			c.stale = errUnheard
		}
	}
	return c
}

func (c conditions) health() Health {
	h := Health{Health: healthDegraded, OldestWaitingSeconds: c.oldest.Seconds()}
	h.Reason, h.Explanation = c.worstProblem()
	switch {
	case c.paused:
		h.Health = healthPaused
	case c.proven > stalledAfter:
		h.Health = healthStalled
	case h.Reason == "":
		h.Health = healthOK
	}
	return h
}

// unexplainedSeconds is for the alert rule, which sees all replicas. It is NaN if this one has nothing to say.
func (c conditions) unexplainedSeconds() float64 {
	switch {
	case !c.isMeasured:
		return math.NaN()
	case c.paused:
		return 0
	}
	return c.unexplained.Seconds()
}

// worstProblem returns the most serious problem, or an empty reason if there is none.
func (c conditions) worstProblem() (reason, explanation string) {
	source, destination := c.deployment.Name(c.direction.Source()), c.deployment.Name(c.direction.Destination())
	signers := fmt.Sprintf("%d signers are keeping up with %s, and a transfer needs %d.", c.signing, source, c.threshold)
	switch {
	case c.paused:
		return "pause", "Transfers wait until the admin resumes the bridge."
	case c.stale != nil:
		return "stale", "This replica's view is out of date: " + strings.ReplaceAll(c.stale.Error(), "\n", "; ") + "."
	case c.unopened:
		return "handover", fmt.Sprintf("Transfers wait until the previous bridge hands over to this one on %s.", destination)
	case c.diverged:
		return "repair", fmt.Sprintf("%s has taken transfers that %s does not show. The bridge needs a repair.", destination, source)
	case c.mintStop != "":
		return "token", fmt.Sprintf("For now %s.", c.mintStop.Explain(c.deployment.Name(protocol.Brindle)))
	case c.lacks == transfer.ForToken && c.direction == protocol.Deposits:
		return "token", fmt.Sprintf("The issuer of the token on %s lets the bridge mint only %s more.", destination, c.mintRoom)
	case c.tokenStopped || c.lacks == transfer.ForToken:
		return "token", fmt.Sprintf("The issuer of the token on %s has stopped the bridge from paying.", destination)
	case c.lacks == transfer.ForBacking:
		return "backing", "The Escrow holds too little to pay. Payouts go on once the loss is made good or shared."
	case c.signing < c.threshold:
		return "quorum", "Only " + signers
	case c.unexplained > lateAfter:
		return "delivery", fmt.Sprintf("A transfer became final %.0f s ago, and is not delivered as of the newest block of %s.", c.unexplained.Seconds(), destination)
	case c.tagLag > protocol.LateTag:
		return "finality", fmt.Sprintf("%s has made no block of the last %.0f minutes final, and transfers wait for that.", source, c.tagLag.Minutes())
	case c.capped:
		return "cap", fmt.Sprintf("%s's caps are holding transfers, which go on as the caps refill.", destination)
	case c.closed:
		return "closed", fmt.Sprintf("The bridge takes no new transfers on %s. Those under way are still delivered.", source)
	case c.signing == c.threshold:
		return "signers", "There is no signer to spare: " + signers
	}
	return "", "Transfers are being delivered on time."
}

// predictable is false while deliveries wait for something whose duration is unknown.
func (c conditions) predictable() bool {
	return !c.paused && !c.unopened && c.stale == nil && !c.diverged && !c.tokenStopped && c.lacks == "" &&
		c.signing >= c.threshold && c.unexplained <= lateAfter
}

// worse returns the health of the direction that is worse off, with the longest wait of either.
func worse(a, b Health) Health {
	rankA, rankB := slices.Index(healthStates, a.Health), slices.Index(healthStates, b.Health)
	if rankB > rankA || (rankB == rankA && slices.Index(healthReasons, b.Reason) < slices.Index(healthReasons, a.Reason)) {
		a, b = b, a
	}
	a.OldestWaitingSeconds = max(a.OldestWaitingSeconds, b.OldestWaitingSeconds)
	return a
}
