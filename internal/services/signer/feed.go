package signer

import (
	"context"
	"errors"
	"math"
	"sort"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// maxStep is how long a step may run before the signer says that it is stuck. No call to the key or the disk has a limit.
const maxStep = 10 * time.Second

var errStuck = errors.New("it has waited over " + maxStep.String() + " for its key, its disk or its node")

var errOutOfDate = errors.New("it has not looked at its node in the last " + maxStep.String())

// Feed holds the signatures and status that a signer publishes for one direction. It is safe for concurrent use.
type Feed struct {
	mu      sync.Mutex
	current protocol.Page // with every height checkpoint that is being served
	lanes   [protocol.Lanes][]protocol.SignedCheckpoint
	err     error // why the signer is not signing; never served, because it may name hosts and paths
	changed chan struct{}

	lag      service.Lag // of the loop that updates this feed
	stepping time.Time   // when the running step began, if there is one
	asOf     time.Time   // when the step began whose result is being served
	isLooped bool        // A step is due every retryEvery, which is not so where the caller has a clock of its own.
}

func newFeed(signer common.Address) *Feed {
	page := protocol.Page{Signer: signer, State: protocol.Abstaining, Reason: "starting"}
	return &Feed{current: page, err: errors.New(page.Reason), changed: make(chan struct{})}
}

// update replaces the feed's content with a copy of its arguments.
func (f *Feed) update(page protocol.Page, lanes [protocol.Lanes][]protocol.SignedCheckpoint, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	page.Checkpoints = append(f.current.Checkpoints[:0], page.Checkpoints...)
	for lane, signed := range lanes {
		f.lanes[lane] = append(f.lanes[lane][:0], signed...)
	}
	f.current, f.err, f.asOf = page, err, f.stepping
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *Feed) setStepping(since time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stepping = since
}

// expectSteps makes the feed abstain whenever steps have stopped, as they do while the process is frozen.
func (f *Feed) expectSteps() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isLooped = true
}

// overdue says why what the last step published may no longer hold. The caller holds mu.
func (f *Feed) overdue() error {
	if !f.stepping.IsZero() && time.Since(f.stepping) > maxStep {
		return errStuck
	}
	if f.hasMissedSteps() {
		return errOutOfDate
	}
	return f.lag.Err()
}

// hasMissedSteps is isOutOfDate for a caller that holds mu.
func (f *Feed) hasMissedSteps() bool {
	return f.isLooped && !f.asOf.IsZero() && time.Since(f.asOf) > maxStep
}

// isOutOfDate reports whether what is being served comes from a step that began too long ago.
func (f *Feed) isOutOfDate() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hasMissedSteps()
}

// Page returns the first checkpoints that a query selects.
func (f *Feed) Page(query protocol.FeedQuery) protocol.Page {
	page, _ := f.page(query)
	return page
}

// Await is like Page, but blocks until there is a checkpoint to return or ctx ends.
func (f *Feed) Await(ctx context.Context, query protocol.FeedQuery) protocol.Page {
	for {
		page, changed := f.page(query)
		if len(page.Checkpoints)+len(page.LaneCheckpoints) > 0 || ctx.Err() != nil {
			return page
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (f *Feed) page(query protocol.FeedQuery) (protocol.Page, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	page := f.current
	if err := f.overdue(); err != nil && page.State == protocol.Signing {
		page.State, page.Reason = protocol.Abstaining, err.Error()
	}
	heights := page.Checkpoints
	heights = heights[sort.Search(len(heights), func(i int) bool { return query.SelectsHeight(heights[i].Lanes) }):]
	// The list must be [] in JSON, and not null.
	page.Checkpoints = append([]protocol.SignedCheckpoint{}, heights[:min(len(heights), protocol.MaxPageSize)]...)
	if query.Lanes != nil {
		for lane, signed := range f.lanes {
			signed = signed[firstAfter(signed, query.Lanes[lane]):]
			page.LaneCheckpoints = append(page.LaneCheckpoints, signed[:min(len(signed), protocol.MaxLanePageSize)]...)
		}
	}
	return page, f.changed
}

// firstAfter returns the index of the first checkpoint whose Total exceeds total. A lane checkpoint's Total is its count.
func firstAfter(signed []protocol.SignedCheckpoint, total uint64) int {
	return sort.Search(len(signed), func(i int) bool { return signed[i].Lanes.Total() > total })
}

// Err returns the unredacted reason why the signer abstains or has halted. It is for the operator only.
func (f *Feed) Err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return errors.Join(f.err, f.overdue()) // The last error may be old while a slow step runs.
}

// status is the feed without its checkpoints.
func (f *Feed) status() protocol.Page { return f.Page(protocol.FeedQuery{After: math.MaxUint64}) }
