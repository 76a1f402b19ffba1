package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

// Memory is what a monitor carries over a restart. It saves time, and keeps a finding whose block was orphaned.
// The zero Memory is a monitor's first start.
type Memory struct {
	Bookmarks [2]Bookmark  `json:"bookmarks"`
	Docket    judge.Docket `json:"docket"`
}

// Monitor watches both ledgers. It is not safe for concurrent use.
type Monitor struct {
	config   Config
	posts    [2]*post
	solvency judge.Solvency
	docket   judge.Docket
}

// post is all that concerns one ledger: its inbox, its books and its pause.
type post struct {
	*end
	settings Ledger
	inquiry  *judge.Inquiry
	finder   finder // of the other ledger's outbox
	review   review
	pauser   *pauser

	reachable    bool
	stale        bool  // the inquiry has not been judged against the latest heads
	trouble      error // with the last step
	troubleSince time.Time
}

// New returns a monitor that reads ledgers[side], and has read nothing yet. Of config it uses neither files nor URLs.
func New(config Config, deployment protocol.Deployment, ledgers [2]chain.Ledger, key keys.Key, memory Memory) *Monitor {
	m := &Monitor{config: config, docket: memory.Docket}
	var ends [2]*end
	for side, address := range []protocol.End{deployment.Ashgrove, deployment.Brindle} {
		ends[side] = &end{reader: reader{chain.Bridge{Ledger: ledgers[side], End: address}, judge.Side(side)}, bookmark: memory.Bookmarks[side]}
	}
	settings := [2]Ledger{config.Ashgrove, config.Brindle}
	for _, side := range judge.Sides {
		own, source, skew := ends[side], ends[side.Other()], settings[side.Other()].Skew.Duration
		m.posts[side] = &post{
			end:      own,
			settings: settings[side],
			inquiry:  judge.NewInquiry(own.side, skew),
			finder:   finder{source: source},
			review:   review{inbox: own, source: source, finder: finder{source: source}, skew: skew, lookback: config.Lookback.Duration},
			pauser:   newPauser(own, key, settings[side].PauseTipGwei),
		}
	}
	return m
}

// Memory returns a copy of what is worth keeping.
func (m *Monitor) Memory() Memory {
	memory := Memory{Docket: m.docket}
	memory.Docket.Open = slices.Clone(m.docket.Open)
	for side, p := range m.posts {
		if memory.Bookmarks[side] = p.bookmark; p.bookmark.Books != nil {
			memory.Bookmarks[side].Books = new(*p.bookmark.Books)
		}
	}
	return memory
}

// Step looks at both heads, and pauses if need be. Call it on every new head, and several times a second besides.
// Trouble with one ledger does not keep it from doing what it can on the other.
func (m *Monitor) Step(ctx context.Context, now time.Time) error {
	var unseen, failures [2]error
	for _, p := range m.posts {
		p.stale = p.inquiry.Stamp(m.latest(now)) || p.stale
	}
	for side, p := range m.posts {
		unseen[side] = m.observe(ctx, p, now)
	}
	for side, p := range m.posts {
		if unseen[p.side.Other()] == nil {
			failures[p.side.Other()] = m.inquire(ctx, p, now)
		}
		m.limitUnverified(m.posts[side], now)
	}
	// Brindle first: its next block is the sooner.
	pauseErr := errors.Join(m.enforce(ctx, m.posts[judge.Brindle], now), m.enforce(ctx, m.posts[judge.Ashgrove], now))

	for side, p := range m.posts {
		if unseen[judge.Ashgrove] == nil && unseen[judge.Brindle] == nil {
			failures[side] = errors.Join(failures[side], m.catchUp(ctx, p, now))
		}
		if p.trouble = cmp.Or(unseen[side], failures[side]); p.trouble == nil {
			p.troubleSince = time.Time{}
		} else if p.troubleSince.IsZero() {
			p.troubleSince = now
		}
	}
	return errors.Join(pauseErr, m.posts[judge.Ashgrove].trouble, m.posts[judge.Brindle].trouble)
}

// latest guards against a clock that is behind, which would make every delivery look early.
func (m *Monitor) latest(now time.Time) time.Time {
	for _, p := range m.posts {
		if p.state.Block.Time.After(now) {
			now = p.state.Block.Time
		}
	}
	return now
}

// observe moves a post to its ledger's head, and checks the books there.
func (m *Monitor) observe(ctx context.Context, p *post, now time.Time) error {
	head, err := p.Ledger.Head(ctx)
	if p.reachable = err == nil; err != nil || head.Hash == p.head.Hash {
		return err
	}
	got, err := p.advance(ctx, head)
	if err != nil {
		return fmt.Errorf("read %s: %w", p.side, err)
	}
	if got.resumed {
		m.docket.Resume(p.side, p.bookmark.Resume)
		p.inquiry.Forgive(p.bookmark.Resume)
	}
	p.inquiry.Observe(p.state, got.deliveries, p.bookmark.accepted())
	other := m.posts[p.side.Other()]
	p.stale, other.stale = true, true

	if finding, found := p.bookmark.Books.Check(p.side, p.state); found {
		m.raise(finding, now, !got.first)
	}
	if other.outbox != nil {
		states := [2]judge.State{m.posts[judge.Ashgrove].state, m.posts[judge.Brindle].state}
		if finding, found := m.solvency.Check(states, m.acceptedSlack()); found {
			m.raise(finding, now, !got.first)
		}
	}
	return nil
}

// acceptedSlack is the total slack with which the admin resumed, or nil if there was no resume or it is not known.
func (m *Monitor) acceptedSlack() *big.Int {
	ashgrove, brindle := m.posts[judge.Ashgrove].bookmark, m.posts[judge.Brindle].bookmark
	if ashgrove.Opening == nil || brindle.Opening == nil || (ashgrove.accepted() == nil && brindle.accepted() == nil) {
		return nil
	}
	return judge.TotalSlack([2]judge.State{*ashgrove.Opening, *brindle.Opening})
}

// inquire judges a post's inbox against the other ledger.
func (m *Monitor) inquire(ctx context.Context, p *post, now time.Time) error {
	if !p.stale {
		return nil
	}
	findings, err := p.inquiry.Judge(*p.finder.source.outbox, func(lane int, number uint64) (common.Hash, error) {
		return p.finder.hash(ctx, lane, number)
	})
	for _, finding := range findings {
		if finding.Kind == judge.DeepReorg {
			finding.Block = p.state.Block // The delivery may be older than the last resume. Its undoing is not.
		}
		m.raise(finding, now, finding.Kind == judge.DeepReorg)
	}
	p.stale = err != nil
	return err
}

func (m *Monitor) limitUnverified(p *post, now time.Time) {
	limit := new(big.Int).SetUint64(uint64(m.config.MaxUnverified))
	if value := p.unverified(); limit.Sign() > 0 && value.Cmp(limit) > 0 && !p.state.Paused {
		m.raise(judge.Finding{Kind: judge.Unverified, Side: p.side, Block: p.state.Block, Summary: fmt.Sprintf(
			"The %s has consumed %s that the monitor's %s node cannot vouch for, and max_unverified is %s.",
			p.side.Contract(), judge.Dollars(value), p.side.Other(), m.config.MaxUnverified)}, now, true)
	}
}

func (p *post) unverified() *big.Int { return p.inquiry.Unverified(p.finder.source.outbox) }

// raise enters a finding. One that is not known to be recent, on a side that is paused, is taken for the cause of
// that pause. Otherwise a monitor that had lost its disk would pause again a far side that the admin has resumed.
func (m *Monitor) raise(finding judge.Finding, now time.Time, recent bool) {
	finding.FoundAt, finding.Since = now.UTC(), finding.Block.Time
	if paused := m.posts[finding.Side].bookmark.PausedAt; paused != nil && !recent && paused.Time.Before(finding.Since) {
		finding.Since = paused.Time
	}
	m.docket.Raise(finding)
}

// enforce keeps a ledger paused for as long as the docket says, so a pause that a reorg undoes is sent again.
func (m *Monitor) enforce(ctx context.Context, p *post, now time.Time) error {
	if p.outbox == nil || p.state.Paused || !m.docket.MustPause(p.side) {
		p.pauser.rest()
		return nil
	}
	if !p.reachable {
		return nil // Waiting on a silent node would hold up the other ledger's pause.
	}
	return p.pauser.insist(ctx, m.latest(now))
}

// catchUp does the work that can wait until any pause has been sent.
func (m *Monitor) catchUp(ctx context.Context, p *post, now time.Time) error {
	findings, err := p.review.step(ctx, now)
	for _, finding := range findings {
		m.raise(finding, now, false)
	}
	for i := range m.docket.Open {
		if finding := &m.docket.Open[i]; finding.Side == p.side && finding.Claim != nil {
			finding.Details, finding.Claim = p.explain(ctx, finding.Claim), nil
		}
	}
	if errors.Is(err, errStillSearching) {
		err = nil
	}
	return errors.Join(err, p.pauser.inspect(ctx, now))
}
