package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/supervisor"
)

func (a *act) process() *supervisor.Process { return a.supervisor.Process(string(a.target)) }

func kill(_ context.Context, a *act) (effect, error) {
	return a.takeDown(func() (func() error, error) { return a.process().Kill(), nil })
}

// restart is what an operator does for an upgrade: one process at a time, and the next only once it is ready.
func restart(ctx context.Context, a *act) (effect, error) {
	a.rolling.Lock()
	defer a.rolling.Unlock()
	process, began := a.process(), time.Now()
	a.evidence["stopped_pid"], a.evidence["stopped_at_s"] = process.PID(), seconds(began.Sub(a.start))
	if err := process.Restart(); err != nil {
		return effect{}, err
	}
	a.evidence["restarted_pid"], a.evidence["exit_took_s"] = process.PID(), seconds(time.Since(began))
	a.timeRecovery(ctx)
	if a.evidence["ready_after_s"] == nil {
		return effect{}, errors.New("it was not ready again before the run ended")
	}
	return effect{}, nil
}

func wipe(_ context.Context, a *act) (effect, error) {
	return a.replaceData(a.process().Wipe)
}

func rewind(_ context.Context, a *act) (effect, error) {
	defer os.RemoveAll(a.snapshotDir("")) // those of the candidates that were not hit
	return a.replaceData(func() (func() error, error) { return a.process().Rewind(a.snapshotDir(a.target)) })
}

// snapshot keeps the data that a rewind will return to. An age that reaches back before the run gets the data
// as of its start.
func snapshot(ctx context.Context, a *act) error {
	if !sleepUntil(ctx, a.start.Add(a.At.Duration-a.Age.Duration)) {
		return ctx.Err()
	}
	a.evidence["data_as_of_s"] = seconds(time.Since(a.start))
	for _, m := range a.candidates() {
		if err := a.supervisor.Process(m.Name).Snapshot(a.snapshotDir(scenario.Target(m.Name))); err != nil {
			return err
		}
	}
	return nil
}

func (a *act) snapshotDir(name scenario.Target) string {
	return filepath.Join(a.plan.ScratchDir(), fmt.Sprint("rewind-", a.id), string(name))
}

func (a *act) replaceData(replace func() (release func() error, err error)) (effect, error) {
	a.evidence["bytes_before"] = a.process().DiskBytes()
	inForce, err := a.takeDown(replace)
	a.evidence["bytes_after"] = a.process().DiskBytes()
	return inForce, err
}

// takeDown records the process IDs around a kill. An ID of 0 means that another fault had it down.
func (a *act) takeDown(hold func() (release func() error, err error)) (effect, error) {
	process := a.process()
	a.evidence["killed_pid"] = process.PID()
	release, err := hold()
	if err != nil {
		return effect{}, errors.Join(err, release())
	}
	return effect{
		witness: func() error {
			if pid := process.PID(); pid != 0 {
				return fmt.Errorf("it is running, as process %d", pid)
			}
			return nil
		},
		undo: func(context.Context) error {
			err := release()
			a.evidence["restarted_pid"] = process.PID()
			return err
		},
	}, nil
}

func freeze(_ context.Context, a *act) (effect, error) {
	process := a.process()
	thaw := process.Freeze()
	a.evidence["pid"] = process.PID()
	before := process.Usage().CPU
	return effect{
		witness: func() error {
			state := process.State()
			a.evidence["kernel_state"], a.evidence["cpu_while_frozen_s"] = state, seconds(process.Usage().CPU-before)
			if state != "T" && state != "" { // no state: another fault has it down
				return fmt.Errorf("the kernel says its state is %s, not stopped", state)
			}
			return nil
		},
		undo: func(context.Context) error { return thaw() },
	}, nil
}

func cut(_ context.Context, a *act) (effect, error) {
	return a.onLinks(a.supervisor.Cut(string(a.target)))
}

func slow(_ context.Context, a *act) (effect, error) {
	return a.onLinks(a.supervisor.Slow(string(a.target), a.Delay.Duration))
}

// onLinks records what crossed the target's links, and what they held back or delayed, until release.
func (a *act) onLinks(release func()) (effect, error) {
	name := string(a.target)
	before := a.supervisor.Traffic(name)
	links := len(a.supervisor.Edges(name))
	if links == 0 {
		return effect{}, errors.New("it has no links to act on")
	}
	return effect{
		witness: func() error {
			after := a.supervisor.Traffic(name)
			a.evidence["links"] = links
			a.evidence["streams_held"] = after.Held - before.Held
			a.evidence["bytes_forwarded"] = after.ForwardedBytes - before.ForwardedBytes
			a.evidence["bytes_delayed"] = after.DelayedBytes - before.DelayedBytes
			return nil
		},
		undo: func(context.Context) error {
			release()
			return nil
		},
	}, nil
}
