// Package audit checks P1 to P3 from the two ledgers alone, and asks no bridge service.
//
// Read takes the contracts' state at one block of each ledger, and has package history reconcile it through a few
// lookups, at a cost that does not depend on the bridge's age. Replay also reads every log since the deployment. Judge
// turns the result of either into a Report.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

var errReorged = errors.New("a reorg replaced the block being audited")

// Contracts holds the Vault and the Minter, indexed by protocol.Side.
type Contracts [2]bridge.Bridge

// quorum returns a ledger's nodes. Any other client counts as one node.
func (c Contracts) quorum(side protocol.Side) *ethrpc.Quorum {
	if nodes, ok := c[side].RPC.(*ethrpc.Quorum); ok {
		return nodes
	}
	return ethrpc.NewQuorum(c[side].RPC)
}

// Deployment returns where the contracts are.
func (c Contracts) Deployment() protocol.Deployment {
	return protocol.Deployment{Ashgrove: c[protocol.Ashgrove].End, Brindle: c[protocol.Brindle].End}
}

// Heights holds the last block to read on each ledger, indexed by protocol.Side. Neither may be nil.
type Heights [2]*uint64

// Snapshot is a bridge at one block of each ledger, and the state that it should have there.
type Snapshot struct {
	history.History
	Reconciliation *history.Reconciliation
	Ledgers        [2]LedgerState // indexed by protocol.Side
	Forwarder      *Forwarder     // nil if the route has none

	isNewest  bool // The blocks were not named by the caller.
	contracts Contracts
	nodes     Contracts                    // not tied to the blocks
	lanes     [2][protocol.Lanes]*laneLogs // by the source's side
}

// Read audits the state at two blocks, and every incident that had been repaired by then.
func Read(ctx context.Context, contracts Contracts, upTo Heights) (*Snapshot, error) {
	return read(ctx, contracts, nil, func() (*Snapshot, error) { return readNamed(ctx, contracts, upTo) })
}

// ReadNewest is Read for the present. Its error matches ethrpc.ErrCannotTell if a ledger's newest block is out of bounds.
func ReadNewest(ctx context.Context, contracts Contracts, fresh Freshness) (*Snapshot, error) {
	return readNewest(ctx, contracts, fresh, nil)
}

func read(ctx context.Context, contracts Contracts, full *Replay, cut func() (*Snapshot, error)) (s *Snapshot, err error) {
	const attempts = 5
	for range attempts {
		if s, err = cut(); err == nil {
			err = s.examine(ctx, full)
		}
		// Logs are requested by block number, so they belong to the two blocks' chains only if those still stand.
		if err = errors.Join(err, s.checkCanonical(ctx, contracts)); !errors.Is(err, errReorged) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Snapshot) checkCanonical(ctx context.Context, contracts Contracts) error {
	for side, ledger := range s.Ledgers {
		if ledger.Head.Hash == (common.Hash{}) {
			continue
		}
		now, err := contracts[side].RPC.HeaderByNumber(ctx, ledger.Head.Number)
		if errors.Is(err, ethrpc.ErrNotFound) || err == nil && now.Hash != ledger.Head.Hash {
			return errReorged
		} else if err != nil {
			return fmt.Errorf("%s: %w", protocol.Side(side), err)
		}
	}
	return nil
}

func (s *Snapshot) examine(ctx context.Context, full *Replay) error {
	l := &lookups{ctx: ctx}
	if s.readHistory(l); l.err != nil {
		return l.err
	}
	if s.Reconciliation = history.Reconcile(&s.History); l.err == nil && s.isNewest {
		unsettled := s.checkSettled()
		l.err = cmp.Or(l.err, unsettled)
	}
	if l.err == nil && full != nil {
		full.run(l, s)
	} else {
		head := s.Ledgers[protocol.Ashgrove].Head.Number
		since := max(head-min(head, recentParcelBlocks), s.contracts[protocol.Ashgrove].DeployedAt)
		s.weighForwarder(l, &bridge.ParcelBooks{Next: since}, since)
	}
	return l.err
}

// readHistory reads the repairs and the corrections, and gives package history its lookups.
func (s *Snapshot) readHistory(l *lookups) {
	for _, direction := range protocol.Directions {
		source, destination, channel := direction.Source(), direction.Destination(), s.Channel(direction)
		repairs, err := readRepairs(l.ctx, s.contracts[destination], s.Ledgers[destination])
		if !l.ok(destination, err) {
			return
		}
		channel.Repairs = repairs
		for lane, origin := range s.contracts.Deployment().Leg(direction).Origin() {
			s.lanes[source][lane] = newLaneLogs(l, s, direction, lane)
			channel.Lanes[lane] = history.Lane{
				LaneLogs: s.lanes[source][lane], Seed: origin.Hash,
				Outbox: s.Ledgers[source].Status.Outbox[lane], Cursor: s.Ledgers[destination].Status.Cursors[lane],
			}
		}
	}

	vault, ashgrove, brindle := s.contracts[protocol.Ashgrove], &s.Ledgers[protocol.Ashgrove], &s.Ledgers[protocol.Brindle]
	s.Books = history.Books{
		Supply: amountOf(brindle.Books.Held), BookedSupply: amountOf(brindle.Books.Booked),
		Balance: amountOf(ashgrove.Books.Held), Booked: amountOf(ashgrove.Books.Booked),
		Owed: amountOf(ashgrove.Books.Owed), Ratio: bridge.Ratio(ashgrove.Books.Ratio), Waiting: [2]bool{ashgrove.isWaiting(), brindle.isWaiting()},
	}
	s.Creditors = func(addresses []common.Address) []bridge.Creditor {
		return l.creditors(vault, ashgrove.Head.Hash, addresses)
	}
	corrections, err := readCorrections(l.ctx, vault, ashgrove.Status)
	if l.ok(protocol.Ashgrove, err) {
		s.Corrections = corrections
	}
}
