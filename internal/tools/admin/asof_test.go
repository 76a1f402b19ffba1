package admin

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/audit/audittest"
)

// The ledgers make no block meanwhile, so a command that waited for one would not end.
func TestTheAdminsAnswersNameTheTimesOfTheirBlocks(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	run := func(task Task, options Options) func(io.Writer) error {
		return func(out io.Writer) error {
			options.Out = out
			return Run(t.Context(), task, options)
		}
	}
	for name, ask := range map[string]func(io.Writer) error{
		"the status":    func(out io.Writer) error { return Status(t.Context(), w.ends, out) },
		"nothing to do": run(CancelShown(w.ends), Options{}),
		"a plan":        run(SetCheckpointSize(w.ends, 77), Options{}),
		"calldata":      run(CancelAll(w.ends), Options{Calldata: true}),
		"a refusal": func(out io.Writer) error {
			return errors.Join(run(Refill(w.bridge, false), Options{})(out), run(Rebook(w.bridge), Options{})(out))
		},
		"an endorsement": func(out io.Writer) error {
			statements, err := w.replacement(Admin, time.Hour).Statements(t.Context(), w.ends)
			for _, statement := range statements {
				fmt.Fprintln(out, statement.AsOf)
			}
			return err
		},
	} {
		var said strings.Builder
		err := ask(&said)
		if (err != nil) != (name == "a refusal") {
			t.Errorf("%s gave %v", name, err)
		}
		for _, contract := range w.ends {
			tip := w.Source(contract.Side.Outbound()).Tip()
			if want := fmt.Sprintf("block %d of %s", tip.Number, formatTime(tip.Time)); !strings.Contains(fmt.Sprint(&said, err), want) {
				t.Errorf("%s does not name %s's %s:\n%s%v", name, contract.Side, want, &said, err)
			}
		}
	}
}

// The node is three blocks behind the one with the change.
func TestACallerWhoNamesABlockSeesWhatIsInIt(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		said := run(SetCheckpointSize(w.ends, 77), false)
		scheduledIn, change := node.Tip().Number, w.plan(SetCheckpointSize(w.ends, 77))[0]
		if !strings.Contains(said, fmt.Sprint("--min-block brindle:", scheduledIn)) {
			w.t.Errorf("the command does not name its block:\n%s", said)
		}
		node.SetLag(3 * time.Second)
		if len(w.plan(Cancel(w.ends, change.ID()))) > 0 {
			w.t.Fatal("the node shows the change")
		}
		if w.ends[0].Fresh.MinBlock = scheduledIn; len(w.plan(SetCheckpointSize(w.ends, 77))[0].schedule()) > 0 {
			w.t.Error("the change would be scheduled again")
		}
		w.ends[0].Fresh.MinBlock = scheduledIn + 100
		if err := Status(w.t.Context(), w.ends, io.Discard); !errors.Is(err, ethrpc.ErrCannotTell) {
			w.t.Errorf("a block that the node does not reach gives %v", err)
		}
	})
}
