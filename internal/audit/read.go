// Package audit checks P1 to P3 from the two ledgers alone, and asks no bridge service.
//
// Read takes the contracts' state at one block of each ledger, and has package history reconcile it through a few
// lookups, at a cost that does not depend on the bridge's age. Replay also reads every log since the deployment. Judge
// turns the result of either into a Report.
package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/history"
	"trestle.example/trestle/protocol"
)

var errReorged = errors.New("a reorg replaced the block being audited")

// token is the ERC-20 binding, which works for either token.
var (
	token         = bindings.NewBackedToken()
	transferTopic = token.GetABI().Events[bindings.BackedTokenTransferEventName].ID
)

// Contracts holds the Vault and the Minter, indexed by protocol.Side.
type Contracts [2]bridge.Bridge

// Heights holds the last block to read on each ledger, indexed by protocol.Side. Nil means the newest block.
type Heights [2]*uint64

// Snapshot is a bridge at one block of each ledger, and the state that it should have there.
type Snapshot struct {
	history.History
	Reconciliation *history.Reconciliation
	Ledgers        [2]LedgerState // indexed by protocol.Side
	// Related are the predecessors and successors that share the backing while an end is waiting or retired.
	Related []*Snapshot

	contracts Contracts
	lanes     [2][protocol.Lanes]*laneLogs // by the source's side
}

// LedgerState is what a Snapshot knows of one ledger.
type LedgerState struct {
	Side   protocol.Side
	Head   ethrpc.Header
	Status bridge.Status
	// Finality says what is final at Head.
	Finality protocol.Confirmations
	// Replayed is nil unless the ledger's logs were replayed.
	Replayed *Replayed

	predecessor common.Address
}

func (l *LedgerState) inService() bool {
	return l.Status.InPhase() == bridge.Open || l.Status.InPhase() == bridge.Closed
}

// Read audits the present state, and the last incident that was repaired.
func Read(ctx context.Context, contracts Contracts, upTo Heights) (*Snapshot, error) {
	return read(ctx, contracts, upTo, nil)
}

func read(ctx context.Context, contracts Contracts, upTo Heights, full *Replay) (s *Snapshot, err error) {
	const attempts = 5
	for range attempts {
		if s, err = chooseCut(ctx, contracts, upTo); err != nil {
			return nil, err
		}
		// Logs are requested by block number, so they belong to the heads' chains only if those are still canonical.
		err = s.examine(ctx, full)
		if err = errors.Join(err, s.checkCanonical(ctx)); !errors.Is(err, errReorged) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Snapshot) checkCanonical(ctx context.Context) error {
	for side, ledger := range s.Ledgers {
		now, err := s.contracts[side].RPC.HeaderByNumber(ctx, ledger.Head.Number)
		if errors.Is(err, ethrpc.ErrNotFound) || err == nil && now.Hash != ledger.Head.Hash {
			return errReorged
		} else if err != nil {
			return fmt.Errorf("%s: %w", ledger.Side, err)
		}
	}
	return nil
}

func (s *Snapshot) examine(ctx context.Context, full *Replay) error {
	// The state comes first, because a node that is not an archive node may prune it while the logs are being read.
	l := &lookups{ctx: ctx}
	vault, minter := s.contracts[protocol.Ashgrove], s.contracts[protocol.Brindle]
	s.Supply = s.amount(l, protocol.Brindle, minter.Token, token.PackTotalSupply())
	for _, deployment := range s.deployments() {
		if holder := deployment.contracts[protocol.Ashgrove].Bridge; deployment.Ledgers[protocol.Ashgrove].inService() {
			s.Balance = s.amount(l, protocol.Ashgrove, vault.Token, token.PackBalanceOf(holder))
			s.Owed = s.amount(l, protocol.Ashgrove, holder, bridge.Endpoint.PackTotalOwed())
		}
	}
	var ownDebts int64
	if full != nil {
		ownDebts = s.ownDebts(l)
	}

	for _, related := range s.Related {
		related.reconcile(l, false)
		if l.err == nil {
			s.Elsewhere += related.Reconciliation.Minter.InFlight() + related.Reconciliation.Vault.InFlight()
		}
	}
	if s.reconcile(l, full != nil); l.err == nil && full != nil {
		return full.run(l, s, ownDebts)
	}
	return l.err
}

func (s *Snapshot) deployments() []*Snapshot { return append([]*Snapshot{s}, s.Related...) }

// amount calls a view that returns a sum of dollars, at the audited block.
func (s *Snapshot) amount(l *lookups, side protocol.Side, contract common.Address, input []byte) protocol.Amount {
	value, err := bridge.View(l.ctx, s.contracts[side].RPC, contract, s.Ledgers[side].Head.Hash, input, token.UnpackTotalSupply)
	if err == nil && !value.IsInt64() {
		err = fmt.Errorf("%s reports %s, which is more than any sum of dollars", contract, value)
	}
	if !l.ok(side, err) {
		return 0
	}
	return protocol.Amount(value.Uint64())
}

func (s *Snapshot) reconcile(l *lookups, allIncidents bool) {
	deployment := protocol.Deployment{Ashgrove: s.contracts[protocol.Ashgrove].End, Brindle: s.contracts[protocol.Brindle].End}
	for _, direction := range protocol.Directions {
		source, destination, channel := direction.Source(), direction.Destination(), s.Channel(direction)
		repairs, err := readRepairs(l.ctx, s.contracts[destination], s.Ledgers[destination])
		if !l.ok(destination, err) {
			return
		}
		channel.Repairs, channel.InService = repairs, s.Ledgers[destination].inService()
		for lane, origin := range deployment.Route(direction).Origin() {
			s.lanes[source][lane] = newLaneLogs(l, s, direction, lane)
			channel.Lanes[lane] = history.Lane{
				LaneLogs: s.lanes[source][lane], Seed: origin.Hash,
				Outbox: s.Ledgers[source].Status.Outbox[lane], Cursor: s.Ledgers[destination].Status.Cursors[lane],
			}
		}
	}
	s.Debts = debtLogs{l, s.contracts[protocol.Ashgrove]}
	s.Reconciliation = history.Reconcile(&s.History, s.Ledgers[protocol.Ashgrove].Head.Number, allIncidents)
	s.confirmDebts(l)
}

// confirmDebts catches a node that left out the payment of a forged debt, which would make a repair void a later and true one.
func (s *Snapshot) confirmDebts(l *lookups) {
	vault := s.contracts[protocol.Ashgrove]
	for _, debt := range s.Reconciliation.ForgedDebts {
		since := s.Reconciliation.ForgedSince[debt.Creditor]
		creditor, err := vault.Creditor(l.ctx, s.Ledgers[protocol.Ashgrove].Head.Hash, debt.Creditor)
		for part := 0; part < since.Parts && err == nil; part++ {
			var log types.Log
			log, err = vault.LastPayment(l.ctx, creditor)
			paid, _ := bridge.ParseDebt(&log) // LastPayment has parsed it.
			creditor.Payments, creditor.PaidAt = creditor.Payments-1, paid.PreviousPaidAt
		}
		payment := types.Log{BlockNumber: creditor.PaidAt}
		if err == nil && creditor.PaidAt == since.Block {
			payment, err = vault.LastPayment(l.ctx, creditor)
		}
		if err == nil && (placeOf(payment).Compare(since.Place) > 0 || int64(creditor.Owed) < debt.Amount.Int64()) {
			err = fmt.Errorf("%w: they show a larger debt to %s", bridge.ErrBadLogs, debt.Creditor)
		}
		if !l.ok(protocol.Ashgrove, err) {
			return
		}
	}
}

// payer is the topic of the account that a ledger's credits come from: the Vault, or the zero address of a mint.
func payer(side protocol.Side, end bridge.Bridge) common.Hash {
	if side == protocol.Brindle {
		return common.Hash{}
	}
	return topicOf(end.Bridge)
}

func topicOf(account common.Address) common.Hash { return common.BytesToHash(account[:]) }
