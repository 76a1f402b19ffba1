package monitor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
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
	// Version1 is what the monitor of the bridge that was taken over had saved. It is only kept.
	Version1 json.RawMessage `json:"version1,omitempty"`
}

// Monitor watches both ledgers. It is not safe for concurrent use.
type Monitor struct {
	config    Config
	watchers  [2]*watcher
	heads     judge.Pair
	incidents judge.Incidents
	version1  json.RawMessage

	steppedAt time.Time
	slowStep  warning
	postponed bool // the last step left out catchUp's work
	// pastReadAt is when the review last had its turn.
	pastReadAt time.Time
}

// watcher holds everything that concerns one ledger: the checks of its inbox and books, and its pause.
type watcher struct {
	*follower
	settings LedgerConfig
	verifier *judge.DeliveryVerifier
	lookup   outboxLookup // of the other ledger's outbox
	review   review
	pauser   *pauser

	unlistedEnds int // successors that the node has named, and the deployment file lacks
	reachable    bool
	headSince    time.Time // when the head was first seen
	stale        bool      // the verifier has not been run against the latest heads
	stepErr      error
	failingSince time.Time
	lookupErr    error // why the verifier's last run left a claim undecided
	pastErr      error // from the last catchUp

	schedule    scheduleAlert
	suspicion   warning
	clockBehind warning
}

// New returns a monitor that has read nothing yet. It reads ledgers[side], and ignores the files and URLs in config.
func New(config Config, deployment protocol.Deployment, ledgers [2]ethrpc.Client, key keys.Key, memory Memory) *Monitor {
	m := &Monitor{config: config, incidents: memory.Incidents, version1: memory.Version1}
	m.heads.Skew = [2]time.Duration{config.Ashgrove.Skew.Duration, config.Brindle.Skew.Duration}
	var followers [2]*follower
	for _, side := range protocol.Sides {
		contract := bridge.Bridge{RPC: askingTwice{ledgers[side]}, End: deployment.End(side)}
		followers[side] = &follower{reader: reader{Bridge: contract, once: ledgers[side], side: side}, bookmark: memory.Bookmarks[side]}
	}
	settings := [2]LedgerConfig{config.Ashgrove, config.Brindle}
	for _, side := range protocol.Sides {
		own, source, skew := followers[side], followers[side.Other()], settings[side.Other()].Skew.Duration
		m.watchers[side] = &watcher{
			follower: own,
			settings: settings[side],
			verifier: judge.NewDeliveryVerifier(own.side, skew),
			lookup:   newOutboxLookup(source, settings[side.Other()]),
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
		memory.Bookmarks[side] = w.bookmark
	}
	return memory
}

// Step reads both heads, and pauses the bridge if necessary. Call it on every new head, and several times a second besides.
// An error on one ledger does not stop the work on the other.
func (m *Monitor) Step(ctx context.Context, now time.Time) error {
	m.checkPace(now)
	for _, w := range m.watchers {
		w.stale = w.verifier.Stamp(m.latest(now)) || w.stale
	}
	m.heads.Stamp(m.latest(now))

	var updates [2]headUpdate
	headErrs := m.eachLedger(ctx, func(ctx context.Context, w *watcher) (err error) {
		updates[w.side], err = w.readHead(ctx, now)
		return err
	})
	m.followMoves(headErrs)
	m.observe(updates, now)
	// SECURITY: the monitor first acts on what the states that it already has can prove. That needs no request, so neither
	// an unresponsive node nor a slow log query can prevent or delay the pause.
	for _, w := range m.watchers {
		m.verify(w, now)
		m.limitUnverified(w, now)
	}
	pauseErr := m.enforceBoth(ctx, now)

	known := len(m.incidents.Open)
	m.lookUp(ctx, headErrs, now)
	if len(m.incidents.Open) > known {
		pauseErr = errors.Join(pauseErr, m.enforceBoth(ctx, now))
	}

	// The step that first reads a ledger is the busiest, so it leaves the past alone.
	if headErrs == [2]error{} && !updates[protocol.Ashgrove].first && !updates[protocol.Brindle].first {
		m.catchUp(ctx, now)
	}
	for side, w := range m.watchers {
		w.stepErr = cmp.Or(headErrs[side], errors.Join(m.watchers[w.side.Other()].lookupErr, w.bookReads.err, w.rolesErr, w.pastErr))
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

func (w *watcher) readHead(ctx context.Context, now time.Time) (headUpdate, error) {
	head, err := w.RPC.Head(ctx)
	if w.reachable = err == nil; err != nil || head.Hash == w.head.Hash {
		if err == nil && w.rolesErr != nil { // A node that had yet to get the head may have it now.
			err = w.readRoles()(ctx)
		}
		if err == nil && w.state.Books == nil {
			w.readBooks(ctx, now)
		}
		return headUpdate{}, err
	}
	got, err := w.advance(ctx, head, now)
	if err != nil {
		return got, fmt.Errorf("read %s: %w", w.side, err)
	}
	return got, nil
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
			w.review.noteLive(got.blocks)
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

// lookUp reads, all at once, the entries that verify has asked for, and verifies again.
func (m *Monitor) lookUp(ctx context.Context, headErrs [2]error, now time.Time) {
	var tasks []ethrpc.Task
	var split [2][protocol.Lanes]*judge.Claim
	for side, w := range m.watchers {
		source := w.lookup.source
		if headErrs[source.side] == nil {
			tasks = append(tasks, w.lookup.tasks(now)...)
		}
		for lane := 0; lane < protocol.Lanes && headErrs[side] == nil && source.outbox != nil; lane++ {
			if claim := w.verifier.Straddling(lane, *source.outbox); claim != nil {
				tasks = append(tasks, func(ctx context.Context) error {
					split[side][lane] = w.prefixOf(ctx, claim, source.outbox.Final[lane].Count)
					return nil
				})
			}
		}
	}
	if len(tasks) == 0 {
		return
	}
	_ = m.watchers[protocol.Brindle].RPC.Parallel(ctx, tasks...) // Each task keeps its own error.
	for side, w := range m.watchers {
		for _, claim := range split[side] {
			if claim != nil {
				w.verifier.Add(claim)
			}
		}
		w.stale = true
		m.verify(w, now)
	}
}

// record raises a result's findings, and the suspicious alert for anything that looks wrong but is not proof.
func (m *Monitor) record(w *watcher, result judge.Result, now time.Time) {
	for _, finding := range result.Findings {
		m.raise(finding, now)
	}
	if len(result.Suspicions) > 0 {
		w.suspicion = warning{result.Suspicions[0].Summary, now.Add(suspicionHold)}
	}
}

func (m *Monitor) limitUnverified(w *watcher, now time.Time) {
	limit := new(big.Int).SetUint64(uint64(m.config.MaxUnverified))
	if value := w.unverified(); limit.Sign() == 0 || value.Cmp(limit) <= 0 {
		m.incidents.Clear(w.side, judge.Unverified)
	} else if !w.state.Paused {
		m.raise(w.state.Finding(w.side, judge.Unverified, fmt.Sprintf(
			"The %s has consumed %s that the monitor's %s node cannot vouch for, and max_unverified is %s.",
			w.side.Contract(), judge.Dollars(value), w.side.Other(), m.config.MaxUnverified)), now)
	}
}

func (w *watcher) unverified() *big.Int { return w.verifier.Unverified(w.lookup.source.outbox) }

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
	return w.pauser.submit(ctx, m.latest(now))
}

// needsBlock reports whether a ledger has gone idle while only its next block can show whether a delivery was forged.
func (m *Monitor) needsBlock(side protocol.Side, now time.Time) bool {
	source, inbox := m.watchers[side], m.watchers[side.Other()]
	_, due := inbox.verifier.AwaitsBlock(inbox.lookup.outbox(), now)
	// A pause of the source makes a block by itself.
	needless := m.mustPause(inbox.side) || (m.mustPause(side) && !source.state.Paused)
	return due && !needless && now.Sub(source.headSince) >= quietFor+source.minBlockTime(source.settings)
}

// isPressed reports whether a pause is under way, or the next block may call for one.
func (m *Monitor) isPressed(now time.Time) bool {
	return slices.ContainsFunc(m.watchers[:], func(w *watcher) bool {
		awaits, _ := w.verifier.AwaitsBlock(w.lookup.outbox(), now)
		return awaits || (m.mustPause(w.side) && !w.state.Paused)
	})
}

// catchUp does the work that can wait until any pause has been sent.
func (m *Monitor) catchUp(ctx context.Context, now time.Time) {
	if i := slices.IndexFunc(m.incidents.Open, func(f judge.Finding) bool { return f.Claim != nil }); i >= 0 {
		m.watchers[m.incidents.Open[i].Side].explain(ctx, &m.incidents.Open[i])
	}
	// A claim is dated by the step after the one that read it, so any work in between would delay a thief's conviction.
	// A monitor that always has such claims, as it does when its source node lags, puts the work off for one step only.
	awaitsDate := slices.ContainsFunc(m.watchers[:], func(w *watcher) bool { return w.verifier.AwaitsDate(w.lookup.outbox()) })
	if m.postponed = awaitsDate && !m.postponed; m.postponed {
		return
	}
	var reviewed, replayed, traced [2]judge.Result
	idle := [2]bool{m.needsBlock(protocol.Ashgrove, now), m.needsBlock(protocol.Brindle, now)}
	oldest, pressed := now.Add(-m.config.Lookback.Duration), m.isPressed(now)
	// A search for a cursor's entry gets one query in each step, so it goes first. It may be all that stands before a pause.
	searching := slices.ContainsFunc(m.watchers[:], func(w *watcher) bool { return w.lookup.isSearching() })
	if m.pastReadAt = cmp.Or(m.pastReadAt, now); !searching || now.Sub(m.pastReadAt) >= maxTraceWait {
		searching, m.pastReadAt = false, now
	}
	// SECURITY: anybody can fill a block of Ashgrove with the token's logs, which then take seconds to read. Only a minter
	// can log a mint, and Brindle makes more blocks in maxTraceWait than one query reads.
	traceGivesWay := [2]bool{protocol.Ashgrove: pressed || searching, protocol.Brindle: searching}
	errs := m.eachLedger(ctx, func(ctx context.Context, w *watcher) error {
		return w.RPC.Parallel(ctx,
			func(ctx context.Context) (err error) {
				if !searching {
					reviewed[w.side], err = w.review.step(ctx, now)
				}
				return err
			},
			func(ctx context.Context) error {
				if !searching {
					replayed[w.side] = w.replayBacking(ctx, oldest)
				}
				return nil
			},
			func(ctx context.Context) error {
				// The wait has a limit, because a monitor whose node lags is always pressed.
				if w.replay.tracedAt = cmp.Or(w.replay.tracedAt, now); traceGivesWay[w.side] && now.Sub(w.replay.tracedAt) < maxTraceWait {
					return nil
				}
				w.replay.tracedAt = now
				return w.replay.retries.try(now, func() (err error) { traced[w.side], err = w.traceToken(ctx, oldest); return err })
			},
			w.readTag,
			func(ctx context.Context) error {
				if idle[w.side] {
					return w.pauser.nudge(ctx, now)
				}
				return w.pauser.inspect(ctx, now)
			})
	})
	for side, w := range m.watchers {
		w.pastErr = errs[side]
		if w.useTag() {
			m.watchers[w.side.Other()].stale = true
		}
		m.record(w, reviewed[side], now)
		m.record(w, replayed[side], now)
		m.record(w, traced[side], now)
	}
}
