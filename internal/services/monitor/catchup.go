package monitor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// catchUp begins the work that can wait until any pause has been sent, on the ledgers whose nodes are ready for it.
func (m *Monitor) catchUp(ctx context.Context, ready [2]bool, now time.Time) {
	bothReady := ready == [2]bool{true, true}
	if bothReady {
		m.errands.begin(errandID{chore: explaining}, m.explainErrand)
	}
	// A claim is dated by the step after the one that read it, so any work in between would delay a thief's conviction.
	// A monitor that always has such claims, as it does when its source node lags, puts the work off for one step only.
	awaitsDate := bothReady && slices.ContainsFunc(m.watchers[:], func(w *watcher) bool { return w.verifier.AwaitsDate(w.lookup.outbox()) })
	if m.postponed = awaitsDate && !m.postponed; m.postponed {
		return
	}
	m.errands.begin(errandID{chore: testingKey}, func() errand { return m.keyTest.errand(now) })
	// A search for a cursor's entry gets one query in each step, so it goes first. It may be all that stands before a pause.
	searching := slices.ContainsFunc(m.watchers[:], func(w *watcher) bool { return ready[w.side.Other()] && w.lookup.isSearching() })
	if m.pastReadAt = cmp.Or(m.pastReadAt, now); !searching || now.Sub(m.pastReadAt) >= maxTraceWait {
		searching, m.pastReadAt = false, now
	}
	// SECURITY: anybody can fill a block of Ashgrove with the token's logs, which then keep the node's connection busy for seconds.
	// Only a minter can log a mint, and Brindle makes more blocks in maxTraceWait than one query reads.
	traceGivesWay := [2]bool{protocol.Ashgrove: (bothReady && m.isPressed(now)) || searching, protocol.Brindle: searching}
	for side, w := range m.watchers {
		if !ready[side] {
			continue
		}
		oldest := w.bookmark.Began.Add(-m.config.Lookback.Duration)
		begin := func(chore chore, prepare func() errand) {
			m.errands.begin(errandID{chore: chore, side: w.side}, prepare)
		}
		if !searching && bothReady {
			begin(reviewing, func() errand { return m.reviewErrand(w, now) })
		}
		if !searching {
			begin(replaying, func() errand { return m.replayErrand(w, oldest) })
			begin(weighingForwarder, func() errand { return m.forwarderErrand(w, now) })
			begin(matchingRepayments, func() errand { return m.matchErrand(w, oldest, now) })
		}
		// The wait has a limit, because a monitor whose node lags is always pressed.
		if w.tracedAt = cmp.Or(w.tracedAt, now); !traceGivesWay[side] || now.Sub(w.tracedAt) >= maxTraceWait {
			w.tracedAt = now
			begin(tracing, func() errand { return m.traceErrand(w, oldest, now) })
		}
		begin(followingTag, func() errand { return m.tagErrand(w) })
		if m.needsBlock(w.side, now) {
			begin(nudging, func() errand { return w.pauser.nudge(ctx, now) })
		}
		begin(readingBacklogs, func() errand { return w.backlogErrand(now) })
		begin(inspecting, func() errand { return w.pauser.inspect(now) })
	}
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

func (m *Monitor) explainErrand() errand {
	i := slices.IndexFunc(m.incidents.Open, func(f judge.Finding) bool { return f.Claim != nil })
	if i < 0 {
		return nil
	}
	finding := m.incidents.Open[i]
	finding.Claim, m.incidents.Open[i].Claim = new(*finding.Claim), nil
	inbox, source := m.watchers[finding.Side].snapshot(), m.watchers[finding.Side.Other()].snapshot()
	return func(ctx context.Context) func(time.Time) {
		inbox.explain(ctx, source, &finding)
		return func(time.Time) {
			if i := slices.IndexFunc(m.incidents.Open, func(f judge.Finding) bool { return f.ID() == finding.ID() }); i >= 0 {
				m.incidents.Open[i] = finding
			}
		}
	}
}

func (m *Monitor) reviewErrand(w *watcher, now time.Time) errand {
	r := w.review
	r.inbox, r.source = r.inbox.snapshot(), r.source.snapshot()
	return func(ctx context.Context) func(time.Time) {
		result, err := r.step(ctx, now)
		return func(now time.Time) {
			w.review.lanes, w.review.startedAt, w.reviewErr = r.lanes, r.startedAt, err
			w.bookmark.Reviewed, w.bookmark.Review = r.inbox.bookmark.Reviewed, r.inbox.bookmark.Review
			if r.source.End.Bridge != w.review.source.End.Bridge {
				w.review.dropReaders()
			}
			m.record(w, result, now)
		}
	}
}

func (m *Monitor) replayErrand(w *watcher, oldest time.Time) errand {
	given := w.bookmark.Unreplayed
	if len(given) == 0 {
		return nil
	}
	f := w.snapshot()
	return func(ctx context.Context) func(time.Time) {
		result := f.replayBacking(ctx, oldest)
		return func(now time.Time) {
			if w.replayFailures = f.replayFailures; f.branch == w.branch {
				w.bookmark.Unreplayed = w.bookmark.Unreplayed.replacing(given, f.bookmark.Unreplayed)
			}
			m.record(w, result, now)
		}
	}
}

func (m *Monitor) traceErrand(w *watcher, oldest, now time.Time) errand {
	f, given := w.snapshot(), w.bookmark.Untraced
	return func(ctx context.Context) func(time.Time) {
		var result judge.Result
		_ = f.trace.retries.try(now, func() (err error) { result, err = f.traceToken(ctx, oldest); return err }) // The backoff keeps the error.
		return func(now time.Time) {
			if w.trace = f.trace; f.branch == w.branch {
				w.bookmark.Untraced = w.bookmark.Untraced.replacing(given, f.bookmark.Untraced)
			}
			m.record(w, result, now)
		}
	}
}
