package admin

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
)

// late is a node that shows each block some time after it was made, so what it is sent comes back only then. The ledger's present
// is played out in it by news.
type late struct {
	*pooled
	lag  time.Duration
	held []*types.Transaction
	// deaf makes it lose every transaction.
	deaf bool
	news func()
	from time.Time
}

func (l *late) Head(ctx context.Context) (ethrpc.Header, error) {
	if l.news != nil && time.Since(l.from) >= l.lag-time.Second {
		l.news()
		l.news = nil
	}
	for ; time.Since(l.from) >= l.lag && len(l.held) > 0; l.held = l.held[1:] {
		_ = l.pooled.Send(ctx, l.held[0])
	}
	return l.pooled.Head(ctx)
}

func (l *late) Send(_ context.Context, tx *types.Transaction) error {
	if !l.deaf {
		l.held = append(l.held, tx)
	}
	return nil
}

// Receipt does not take a transaction without logs for one that reverted.
func (l *late) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	receipt, err := l.pooled.Receipt(ctx, tx)
	receipt.Succeeded = true
	return receipt, err
}

// This clock is as slow as the node lags, and no signer is heard. A change may have been scheduled just before the command.
func TestASlowClockDoesNotHideFromASenderThatThereIsSomethingToDo(t *testing.T) {
	for name, c := range map[string]struct {
		isScheduled, isDeaf bool
		says                string
	}{
		"a change is scheduled":   {isScheduled: true, says: "done in block"},
		"none is":                 {says: "Nothing to do, as of brindle block"},
		"its transaction is lost": {isDeaf: true},
	} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, _ func(Task, bool) string) {
				began, stamped := time.Now(), time.Unix(int64(w.Brindle.Tip().Time), 0)
				node := &late{pooled: pool, lag: 10 * time.Second, from: began, deaf: c.isDeaf}
				if c.isScheduled {
					node.news = func() {
						w.ends[0].RPC = pool
						w.schedule(adminKey.Address(), SetCheckpointSize(w.ends, 77))
						w.ends[0].RPC = node
					}
				}
				w.ends[0].RPC, w.ends[0].IsUnwitnessed = node, func() bool { return true }
				w.ends[0].Fresh = ethrpc.Freshness{Now: func() time.Time { return stamped.Add(time.Since(began)) }}

				var said strings.Builder
				ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Minute)
				defer cancel()
				err := Run(ctx, CancelAll(w.ends), Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000})
				if c.isDeaf && errors.Is(err, ethrpc.ErrCannotTell) && !strings.Contains(said.String(), "Nothing to do") {
					return
				}
				if c.isDeaf || err != nil || !strings.Contains(said.String(), c.says) || node.news != nil {
					w.t.Errorf("it gave %v, and said:\n%s", err, &said)
				}
			})
		})
	}
}

func TestTheAdminsAnswersNameTheTimesOfTheirBlocks(t *testing.T) {
	withSender(t, func(w *world, _ *pooled, run func(Task, bool) string) {
		var status strings.Builder
		w.Must(Status(w.t.Context(), w.ends, &status))
		dated := regexp.MustCompile(`block \d+ of \d{4}-\S+Z`)
		for _, said := range []string{status.String(), run(CancelAll(w.ends), false)} {
			if !dated.MatchString(said) {
				w.t.Errorf("it said:\n%s", said)
			}
		}
	})
}

// A thief refills one ledger's schedule after every cancellation, and the other needs no call. Brindle plays both.
func TestACancellationEndsThoughOneLedgerAlwaysNeedsAnother(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		w.ends[0].RPC = &late{pooled: pool}
		flooded, quiet := *w.ends[0], *w.ends[0]
		quiet.IsUnwitnessed = func() bool { return true }
		said := run(func(ctx context.Context) (Proposal, error) {
			proposal, err := CancelAll([]*Contract{&quiet})(ctx)
			again, _ := Pause([]*Contract{&flooded})(ctx)
			proposal.Calls = again.Calls
			return proposal, err
		}, false)
		if proved := strings.Index(said, "does nothing"); proved < strings.Index(said, "done in block") {
			w.t.Errorf("the call should come first, and then the proof:\n%s", said)
		}
	})
}
