package monitor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// Memory is what a monitor keeps across a restart. It saves rereading the ledgers, and preserves a finding whose block was
// orphaned. A monitor starts for the first time with the zero Memory.
type Memory struct {
	Bookmarks [2]Bookmark     `json:"bookmarks"`
	Incidents judge.Incidents `json:"docket"`
	// Suspicions are kept because the bookmarks have passed what raised them.
	Suspicions [2]Warning `json:"suspicions,omitzero"`
	// Posts is the webhook's part, which Run fills in.
	Posts Posts `json:"posts,omitzero"`
	// Version1 is what the monitor of the bridge that was taken over had saved. It is only kept.
	Version1 json.RawMessage `json:"version1,omitempty"`
}

// Monitor watches both ledgers of one route. It is not safe for concurrent use.
type Monitor struct {
	config    Config
	watchers  [2]*watcher
	heads     judge.Pair
	incidents judge.Incidents
	version1  json.RawMessage
	errands   errands
	keyTest   keyTest

	steppedAt time.Time
	slowStep  Warning
	postponed bool // the last step left out catchUp's work
	// pastReadAt is when the review last had its turn.
	pastReadAt time.Time
}

// watcher holds everything that concerns one ledger: the checks of its inbox and books, and its pause.
type watcher struct {
	*follower
	settings  LedgerConfig
	verifier  *judge.DeliveryVerifier
	lookup    outboxLookup // of the other ledger's outbox
	review    review
	pauser    *pauser
	backlogs  backlogWatch
	forwarder forwarderWatch
	reading   *headRead // nil unless one has outlasted its step
	spoiled   spoiledReads

	unlistedEnds int // successors that the node has named, and the deployment file lacks
	reachable    bool
	headSince    time.Time // when the head was first seen
	stale        bool      // the verifier has not been run against the latest heads
	stepErr      error
	failingSince time.Time
	lookupErr    error // why the verifier's last run left a claim undecided
	reviewErr    error
	tagErr       error
	tracedAt     time.Time // when the query for the token's logs last had its turn

	schedule    scheduleAlert
	suspicion   Warning
	clockBehind Warning
	slowRead    Warning
}

// New returns a monitor that has read nothing yet. It reads ledgers[side], takes config.Brindle for the destination's
// settings, and ignores the files and URLs in config.
func New(config Config, deployment protocol.Deployment, ledgers [2]ethrpc.Client, key keys.Key, memory Memory) *Monitor {
	m := &Monitor{config: config, incidents: memory.Incidents, version1: memory.Version1, keyTest: keyTest{key: key}}
	m.heads.Skew = [2]time.Duration{config.Ashgrove.Skew.Duration, config.Brindle.Skew.Duration}
	var followers [2]*follower
	for _, side := range protocol.Sides {
		contract := bridge.Bridge{RPC: askingTwice{ledgers[side]}, End: deployment.End(side)}
		followers[side] = &follower{reader: reader{Bridge: contract, once: ledgers[side], side: side}, bookmark: memory.Bookmarks[side]}
	}
	settings := [2]LedgerConfig{config.Ashgrove, config.Brindle.LedgerConfig}
	for _, side := range protocol.Sides {
		own, source, skew := followers[side], followers[side.Other()], settings[side.Other()].Skew.Duration
		m.watchers[side] = &watcher{
			follower:  own,
			settings:  settings[side],
			suspicion: memory.Suspicions[side],
			verifier:  judge.NewDeliveryVerifier(own.side, skew),
			lookup:    newOutboxLookup(source, settings[side.Other()]),
			review: review{
				inbox: own, source: source, lookback: config.Lookback.Duration,
				sourceSettings: settings[side.Other()], maxBackdating: settings[side].MaxBackdating.Duration,
			},
			pauser: newPauser(own, key, settings[side].PauseTipGwei),
		}
	}
	return m
}

// Memory returns a copy of the state to save.
func (m *Monitor) Memory() Memory {
	memory := Memory{Incidents: m.incidents, Version1: m.version1}
	memory.Incidents.Open, memory.Incidents.Answered = slices.Clone(m.incidents.Open), slices.Clone(m.incidents.Answered)
	for side, w := range m.watchers {
		memory.Bookmarks[side], memory.Suspicions[side] = w.bookmark, w.suspicion
	}
	return memory
}

// Step reads both heads, and pauses the bridge if necessary. Call it on every new head, and several times a second besides.
// An error on one ledger does not stop the work on the other.
func (m *Monitor) Step(ctx context.Context, now time.Time) error {
	lastStep := m.steppedAt
	m.checkPace(now)
	for _, w := range m.watchers {
		w.stale = w.verifier.Stamp(m.latest(now)) || w.stale
		w.review.stamp(m.latest(now))
	}
	m.heads.Stamp(m.latest(now))
	m.errands.collect(now)

	updates, headErrs := m.readHeads(ctx, now)
	for side, w := range m.watchers {
		if headErrs[side] == nil {
			updates[side].watching = w.bookmark.Standstill.At.Equal(lastStep) && now.Sub(lastStep) <= maxStepTime
			w.bookmark.Standstill.At = now
		}
	}
	m.followMoves(headErrs)
	m.observe(updates, now)
	// SECURITY: the monitor first acts on what the states that it already has can prove. That needs no request, so neither
	// an unresponsive node nor a slow log query can prevent or delay the pause.
	watched := min(max(now.Sub(lastStep), 0), maxStepTime) // The monitor's own absence says nothing about a node.
	for _, w := range m.watchers {
		m.verify(w, now)
		m.limitUnverified(w, watched, now)
	}
	pauseErr := m.enforceBoth(ctx, now)

	known := len(m.incidents.Open)
	m.lookUp(ctx, headErrs, now)
	if len(m.incidents.Open) > known {
		pauseErr = errors.Join(pauseErr, m.enforceBoth(ctx, now))
	}

	// The step that first reads a ledger is the busiest, so it leaves the past alone.
	var ready [2]bool
	for side := range ready {
		ready[side] = headErrs[side] == nil && !updates[side].first
	}
	m.catchUp(ctx, ready, now)
	m.errands.send(ctx, m.watchers[protocol.Brindle].RPC, now)
	for side, w := range m.watchers {
		w.stepErr = cmp.Or(headErrs[side], errors.Join(m.watchers[w.side.Other()].lookupErr, w.bookReads.err, w.rolesErr,
			cmp.Or(w.reviewErr, w.trace.retries.err, w.match.retries.err, w.forwarder.retries.err, w.tagErr, w.pauser.inspectErr)))
		if w.stepErr == nil {
			w.failingSince = time.Time{}
		} else if w.failingSince.IsZero() {
			w.failingSince = now
		}
	}
	return errors.Join(pauseErr, m.watchers[protocol.Ashgrove].stepErr, m.watchers[protocol.Brindle].stepErr)
}

// eachLedger does the same work for both ledgers at once. Neither task may write anything that the other reads.
func (m *Monitor) eachLedger(ctx context.Context, do func(context.Context, *watcher) error) (errs [2]error) {
	task := func(side protocol.Side) ethrpc.Task {
		return func(ctx context.Context) error { errs[side] = do(ctx, m.watchers[side]); return nil }
	}
	_ = m.watchers[protocol.Brindle].RPC.Parallel(ctx, task(protocol.Brindle), task(protocol.Ashgrove)) // No task fails.
	return errs
}

// latest returns the latest of now and the heads' timestamps. A slow clock would make every delivery look early.
func (m *Monitor) latest(now time.Time) time.Time {
	for _, w := range m.watchers {
		if w.state.Block.Time.After(now) {
			now = w.state.Block.Time
		}
	}
	return now
}

// observe hands the new heads to the judges, and checks the books and the resumes.
func (m *Monitor) observe(updates [2]headUpdate, now time.Time) {
	for side, w := range m.watchers {
		w.schedule.update(w, now)
		if w.outbox != nil {
			m.heads.Observe(w.side, w.state, w.settledHeight())
		}
		got, other := updates[side], m.watchers[w.side.Other()]
		if len(got.blocks) == 0 {
			continue
		}
		w.headSince, w.stale, other.stale = now, true, true
		if !got.extends {
			other.lookup.forget()
		}
		if !got.first {
			w.review.noteSightings(got.blocks, got.watching, now)
		}
		w.verifier.Observe(w.state)
	}
	m.incidents.Settle(&m.heads, now)
	for _, w := range m.watchers {
		for _, baseline := range []judge.Baseline{w.recent, w.bookmark.Baseline} {
			if finding, found := baseline.Check(w.side, w.state); found {
				m.raise(finding, now)
			}
		}
		if finding, found := m.heads.FalseResume(w.side); found {
			m.raise(finding, now)
		} else {
			m.incidents.Clear(w.side, judge.FalseResume)
		}
	}
	// While both ends are paused, the admin may be between the cures of the two ledgers.
	if finding, found, known := m.heads.Shortfall(); found && !m.isStopped() {
		m.raise(finding, now)
	} else if known && !found {
		m.incidents.Clear(protocol.Ashgrove, judge.Shortfall)
	}
}

func (m *Monitor) isStopped() bool {
	return m.watchers[protocol.Ashgrove].state.Paused && m.watchers[protocol.Brindle].state.Paused
}

func (m *Monitor) mustPause(side protocol.Side) bool { return m.incidents.MustPause(side, &m.heads) }

// verify checks a watcher's inbox against what has been read of the other ledger. It makes no request.
func (m *Monitor) verify(w *watcher, now time.Time) {
	if !w.stale || w.lookup.source.outbox == nil {
		return
	}
	w.lookup.begin()
	result, err := w.verifier.Verify(w.lookup.outbox(), &w.lookup)
	m.record(w, result, now)
	w.stale, w.lookupErr = err != nil, err
}

// lookUp sends for the entries that verify has asked for, and verifies again with any that have arrived.
func (m *Monitor) lookUp(ctx context.Context, headErrs [2]error, now time.Time) {
	var asked [2]bool
	for side, w := range m.watchers {
		source := w.lookup.source
		for lane := 0; lane < protocol.Lanes && source.outbox != nil; lane++ {
			begin := func(chore chore, prepare func(int, time.Time) errand) {
				m.errands.begin(errandID{chore, w.side, lane}, func() errand {
					run := prepare(lane, now)
					asked[side] = asked[side] || run != nil
					return run
				})
			}
			if headErrs[source.side] == nil {
				begin(readingLogs, w.logsErrand)
				begin(readingStates, w.statesErrand)
			}
			if headErrs[side] == nil {
				begin(splitting, w.splitErrand)
			}
		}
	}
	m.errands.send(ctx, m.watchers[protocol.Brindle].RPC, now)
	for side, w := range m.watchers {
		if asked[side] {
			m.verify(w, now)
		}
	}
}

// record raises a result's findings, and the suspicious alert for anything that looks wrong but is not proof.
func (m *Monitor) record(w *watcher, result judge.Result, now time.Time) {
	for _, finding := range result.Findings {
		m.raise(finding, now)
	}
	if len(result.Suspicions) > 0 {
		w.suspicion = Warning{result.Suspicions[0].Summary, now.Add(suspicionHold)}
	}
}

func (m *Monitor) raise(finding judge.Finding, now time.Time) {
	finding.FoundAt = now.UTC()
	m.incidents.Raise(finding, &m.heads)
}

func (m *Monitor) enforceBoth(ctx context.Context, now time.Time) error {
	errs := m.eachLedger(ctx, func(ctx context.Context, w *watcher) error { return m.enforce(ctx, w, now) })
	return errors.Join(errs[:]...)
}

// enforce keeps a ledger paused while an incident requires it, so a pause that a reorg undoes is sent again.
func (m *Monitor) enforce(ctx context.Context, w *watcher, now time.Time) error {
	if w.outbox == nil || w.state.Paused || !m.mustPause(w.side) {
		w.pauser.reset()
		return nil
	}
	if !w.reachable {
		return nil // Waiting for an unreachable node would delay the other ledger's pause.
	}
	return w.pauser.submit(ctx, &m.errands, m.latest(now))
}
