package checker

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// TransferCounts counts one outbox's entries, refunds included, on the present branches.
type TransferCounts struct {
	Height                   uint64
	Queued, Final, Delivered uint64
	Paused                   bool
}

// Progress is a glance at a route, by source ledger. It only counts; Report matches.
type Progress [2]TransferCounts

// Progress is cheap enough to call many times a second.
func (c *Checker) Progress() Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress()
}

func (c *Checker) progress() (p Progress) {
	for chain, l := range c.ledgers {
		source, destination := l.head(), c.ledgers[l.chain.Other()].head()
		flow := TransferCounts{Height: source.number, Paused: source.paused}
		for lane := range lanes {
			flow.Queued += source.queuedCount[lane]
			flow.Final += l.finalCount(source, lane)
			flow.Delivered += min(destination.cursor[lane], source.queuedCount[lane])
		}
		p[chain] = flow
	}
	return p
}

// Ended tells whether everything queued so far has been delivered.
func (p Progress) Ended() bool { return p[0].Delivered == p[0].Queued && p[1].Delivered == p[1].Queued }

// Paused tells whether both ledgers are paused.
func (p Progress) Paused() bool { return p[0].Paused && p[1].Paused }

func (f TransferCounts) String() string {
	text := fmt.Sprintf("#%d: %d queued, %d final, %d delivered", f.Height, f.Queued, f.Final, f.Delivered)
	if f.Paused {
		text += ", PAUSED"
	}
	return text
}

// Pending tells how many of the load's transactions are not in a ledger's
// branch, and which branch that is.
type Pending func(protocol.Side) (count int, head common.Hash)

// IsQuiet tells whether the route lets Drain return now.
func (c *Checker) IsQuiet(pending Pending) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isQuiet(pending)
}

func (c *Checker) isQuiet(pending Pending) bool {
	progress := c.progress()
	// A pause that the scenario expects may come after the last delivery.
	expect, _ := c.schedule.Scenario.Expectations()
	done := progress.Paused() || (progress.Ended() && !c.awaitsForwarding() && (expect.Paused == nil || !*expect.Paused))
	for _, l := range c.ledgers {
		count, head := pending(l.chain)
		done = done && count == 0 && head == l.head().hash
		done = done && (l.head().flooded >= c.schedule.Scenario.Flooded(l.chain) || l.head().paused)
	}
	return done
}
