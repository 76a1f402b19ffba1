package ledger_test

import (
	"context"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

// repeatHalt adds entries that hold no block, as a quick stand-in for that many seconds of Brindle.
func (c *cluster) repeatHalt(entries int, halted bool) (last control.Status) {
	for range entries {
		ctx, cancel := context.WithTimeout(c.t.Context(), ledgertest.Patience)
		status, err := c.control.Halt(ctx, halted)
		cancel()
		must.NoError(c.t, err)
		last = status
	}
	return last
}

// The dead validator lacks no entry, and a lagging leader makes no more.
func TestLaggingLeaderHandsOverToAValidatorThatIsAlive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Validators: 3})
	halted := c.repeatHalt(1, true)
	leader, _, _ := c.roles()
	var others []member
	for _, m := range c.members {
		if m.reach(halted.Seq); m != leader {
			others = append(others, m)
		}
	}
	others[0].process.Kill()
	must.Get(leader.Control.Lag(t.Context(), time.Second))
	others[1].Await("to lead", func(s control.Status) bool { return s.Leader })
	c.repeatHalt(1, false)
	others[1].advance(2)
}

func TestValidatorThatLagsByAnyNumberOfEntriesGoesOnVoting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Validators: 3})
	leader, lagging, third := c.roles()
	must.Get(lagging.Control.Lag(t.Context(), 5*time.Minute))
	third.process.Kill() // so that each entry needs the lagging one's vote
	last := c.repeatHalt(150, false)
	leader.reach(last.Seq + 2)
	must.Get(lagging.Control.Lag(t.Context(), 0))
	lagging.reach(last.Seq + 2)
}

// A snapshot must not cover the entries that the validator was holding back.
func TestLaggingValidatorStartsAgainAfterACleanStop(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Validators: 3, Adjust: func(c *ledger.Config) { c.RaftLogSize = 2 }})
	for range 3 {
		leader, m, _ := c.roles()
		must.Get(m.Control.Lag(t.Context(), 2*time.Minute))
		c.repeatHalt(10, false)
		last := leader.advance(3) // Raft tries a snapshot every second or two
		must.NoError(t, m.process.Restart())
		m.reach(last.Seq)
	}
}
