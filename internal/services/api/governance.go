package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

const (
	readGovernanceEvery = time.Second
	// gracePeriod is how long a change stays executable once it is ready, as in Governance.sol.
	gracePeriod = 14 * 24 * time.Hour
	// A stolen admin key could schedule 64 very large calls, so only a few are read at a time and their text is cut short.
	callsPerRead, maxArgumentRunes = 8, 2_000
)

// governanceReading is one ledger's governance at a block.
type governanceReading struct {
	LedgerGovernance
	block *index.Summary
	// reads counts the readings, so that calls whose logs cannot be read take turns and do not hold up the others.
	reads int
}

// readGovernance reads a ledger's roles and schedule at the index's tip. They come from state, so a node cannot hide a change
// by leaving out a log. If the reading fails, the previous one is kept, and is soon too old.
func (s *server) readGovernance(ctx context.Context, side protocol.Side) {
	if s.ledgers[side].sighting() == nil {
		return
	}
	tip, reading := s.ledgers[side].tip(), governanceReading{}
	if last := s.governed[side].Load(); last != nil {
		reading = *last
	}
	if tip == nil || tip.State == nil || (reading.block != nil && reading.block.Hash == tip.Hash && !slices.ContainsFunc(reading.Scheduled, ScheduledChange.isUnread)) {
		return
	}
	contract := bridge.Bridge{RPC: s.ledgers[side].nodes, End: s.contracts.End(side)}
	roles, err := contract.Roles(ctx, tip.State.Contracts.Governance, tip.Hash)
	if err != nil {
		s.log.Warn("cannot read the scheduled changes", "ledger", side.String(), "error", err)
		return
	}
	known := reading.Scheduled
	reading.LedgerGovernance, reading.block = describeRoles(roles, tip), tip
	reading.addChanges(ctx, contract, roles.Scheduled, known)
	s.governed[side].Store(&reading)
	s.changed.notify()
}

func describeRoles(roles bindings.IGovernanceStatus, tip *index.Summary) LedgerGovernance {
	g := LedgerGovernance{
		Block: tip.Number, Contract: tip.State.Contracts.Governance, Admin: roles.Admin, NominatedAdmin: roles.NominatedAdmin, Guardian: roles.Guardian,
		Monitors: append([]common.Address{}, roles.Monitors...), Scheduled: []ScheduledChange{}, Replacements: []Replacement{},
	}
	for role, proposal := range roles.Replacements {
		if readyAt := index.Clock(proposal.ReadyAt); proposal.Account != (common.Address{}) {
			g.Replacements = append(g.Replacements, Replacement{[...]string{"admin", "guardian"}[role], proposal.Account, readyAt, readyAt.Add(gracePeriod)})
		}
	}
	return g
}

func (c ScheduledChange) isUnread() bool { return c.Arguments == nil }

// addChanges lists the scheduled changes, soonest first. It reads the arguments of some of those that are not known yet.
func (g *governanceReading) addChanges(ctx context.Context, contract bridge.Bridge, changes []bindings.IGovernanceChange, known []ScheduledChange) {
	targets := map[common.Address]string{g.Contract: "governance", contract.Inbox: "inbox", contract.Custodian: "custodian", g.block.State.Contracts.Slot: "slot"}
	delete(targets, common.Address{})
	for _, end := range contract.Ends() {
		targets[end] = "bridge"
	}
	g.Scheduled = make([]ScheduledChange, len(changes))
	var reads []ethrpc.Task
	for i, change := range changes {
		shown, readyAt := &g.Scheduled[i], index.Clock(change.ReadyAt)
		*shown = ScheduledChange{ID: change.Id, Target: change.Target, Contract: targets[change.Target], ReadyAt: readyAt, LapsesAt: readyAt.Add(gracePeriod)}
		if shown.Function, _, _ = bridge.DescribeCall(change.Selector[:]); shown.Function == "" {
			shown.Function = fmt.Sprintf("%#x", change.Selector)
		}
		if at := slices.IndexFunc(known, func(c ScheduledChange) bool { return c.ID == shown.ID && !c.isUnread() }); at >= 0 {
			shown.Arguments = known[at].Arguments
			continue
		}
		reads = append(reads, func(ctx context.Context) error {
			call, err := contract.ScheduledCall(ctx, g.Contract, change)
			if err != nil {
				return err
			}
			_, arguments, err := bridge.DescribeCall(call)
			if err != nil {
				arguments = []string{fmt.Sprintf("(%d bytes that cannot be decoded)", len(call))}
			}
			shown.Arguments = new(fmt.Sprintf("%.*s", maxArgumentRunes, strings.Join(arguments, " ")))
			return nil
		})
	}
	if g.reads++; len(reads) > callsPerRead {
		reads = slices.Concat(reads, reads)[g.reads*callsPerRead%len(reads):][:callsPerRead]
	}
	_ = contract.RPC.Parallel(ctx, reads...) // A change whose log cannot be read is listed without its arguments.
	slices.SortStableFunc(g.Scheduled, func(a, b ScheduledChange) int { return a.ReadyAt.Compare(b.ReadyAt) })
}

func (s *server) governance(ctx context.Context, request *Since) (g Governance, err error) {
	// The readings follow the index by up to readGovernanceEvery.
	newest := func() (blocks index.Tips, err error) {
		if _, err := s.tips(); err != nil {
			return blocks, err
		}
		for side, shown := range []*LedgerGovernance{&g.Ashgrove, &g.Brindle} {
			reading := s.governed[side].Load()
			if reading == nil {
				return blocks, behindError(fmt.Errorf("it has yet to read the schedule of %s", s.ledgers[side].name))
			}
			*shown, blocks[side] = reading.LedgerGovernance, reading.block
		}
		g.AsOf = s.asOf(blocks)
		return blocks, nil
	}
	least, err := request.least(s)
	if err == nil {
		err = s.reach(ctx, least, newest)
	}
	if err == nil && g.AsOf == (AsOf{}) {
		_, err = newest()
	}
	return g, err
}
