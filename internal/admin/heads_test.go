package admin

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Bug clients-72. Brindle's node is 20 s late, and its blocks are stamped as far ahead. The last one has scheduled a change.
func TestTheSignersHeadsShowTheAdminALagThatTheStampsHide(t *testing.T) {
	const lag = 20 * time.Second
	for name, ask := range map[string]func(*world, []*Contract, io.Writer) error{
		"cancel-all": func(w *world, ends []*Contract, out io.Writer) error {
			return Run(w.t.Context(), CancelAll(ends), Options{Out: out, Calldata: true})
		},
		"the wait before an audit or a status": func(w *world, ends []*Contract, out io.Writer) error {
			w.Must(AwaitNewBlocks(w.t.Context(), ends)[0])
			ends[0].IsFarEnough = nil
			return Run(w.t.Context(), CancelAll(ends), Options{Out: out, Calldata: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, audittest.New(t))
				w.Brindle.Pass(40)
				ends := w.ends[protocol.Brindle:]
				w.schedule(theAdmin, SetCheckpointSize(ends, 77))
				signersAt := w.Brindle.Tip().Number
				w.Brindle.SetLag(lag)
				ends[0].RPC = ticking{w.Brindle}
				ends[0].Fresh = ethrpc.Freshness{Now: func() time.Time { return time.Unix(int64(w.Brindle.Tip().Time), 0).Add(-lag) }}
				ends[0].IsFarEnough = func(block uint64) bool { return block >= signersAt }
				var said strings.Builder
				if err := ask(w, ends, &said); err != nil || !strings.Contains(said.String(), "cancel all 1") {
					t.Errorf("it gave %v, and said:\n%s", err, &said)
				}
			})
		})
	}
}

func TestSignersThatOverstateTheirHeadsOnlyDelayTheAdmin(t *testing.T) {
	for name, maxAge := range map[string]time.Duration{"a busy ledger": 0, "one that idles after three blocks": time.Hour} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
				began, stamped := time.Now(), time.Unix(int64(w.Brindle.Tip().Time), 0)
				w.ends[0].Fresh = ethrpc.Freshness{MaxAge: maxAge, Now: func() time.Time { return stamped.Add(time.Since(began)) }}
				w.ends[0].IsFarEnough = func(uint64) bool { return false }
				if run(Pause(w.ends), false); time.Since(began) > 2*time.Second {
					w.t.Errorf("a pause took %s", time.Since(began))
				}
				for _, ask := range []func() error{
					func() error { return AwaitNewBlocks(w.t.Context(), w.ends)[0] },
					func() error { return Run(w.t.Context(), CancelAll(w.ends), Options{Out: io.Discard}) },
				} {
					asked := time.Now()
					pool.last, stamped, began = asked, time.Unix(int64(w.Brindle.Tip().Time), 0), asked
					pool.onBlock = func() {
						if maxAge > 0 && time.Since(asked) >= 3*time.Second {
							pool.last = asked.Add(time.Hour)
						}
					}
					if err := ask(); err != nil || time.Since(asked) > ethrpc.DefaultMaxAhead+2*time.Second {
						w.t.Errorf("after %s it gave %v", time.Since(asked), err)
					}
				}
			})
		})
	}
}
