package fault

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"trestle.example/trestle/lab/adversary/liar"
	"trestle.example/trestle/lab/scenario"
)

// services leaves out an operator's nodes.
func services(s *scenario.Scenario, target scenario.Target) []scenario.Target {
	return slices.DeleteFunc(s.Processes(target), func(t scenario.Target) bool { return t.Kind() == scenario.SignerNode })
}

// lie runs a liar in the target's place. A liar with nothing to lie about counts nothing, which is no failure.
func lie(_ context.Context, a *act) (effect, error) {
	member, _ := a.plan.Member(string(a.target))
	if err := os.MkdirAll(a.plan.ScratchDir(), 0o750); err != nil {
		return effect{}, err
	}
	tally := filepath.Join(a.plan.ScratchDir(), fmt.Sprintf("lie-%d.json", a.id))
	release, err := a.process().Replace([]string{
		a.programs.Lab, "liar", string(member.Role), "--config", a.plan.ConfigFile(member), "--mode", a.Mode, "--tally", tally,
		"--pace", fmt.Sprint(cmp.Or(a.Pace, scenario.DefaultPace)),
	})
	if err != nil {
		return effect{}, err
	}
	a.evidence["mode"], a.evidence["liar_pid"] = a.Mode, a.process().PID()
	return effect{
		witness: func() error {
			counts, err := liar.ReadTally(tally)
			for what, count := range counts {
				a.evidence[what] = count
			}
			return err
		},
		undo: func(context.Context) error {
			err := release()
			a.evidence["restarted_pid"] = a.process().PID()
			return err
		},
	}, nil
}
