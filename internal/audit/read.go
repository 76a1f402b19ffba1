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
	"math/big"
	"slices"
	"sync"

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

// quorum returns a ledger's nodes. Any other client counts as one node.
func (c Contracts) quorum(side protocol.Side) *ethrpc.Quorum {
	if nodes, ok := c[side].RPC.(*ethrpc.Quorum); ok {
		return nodes
	}
	return ethrpc.NewQuorum(c[side].RPC)
}

// Heights holds the last block to read on each ledger, indexed by protocol.Side. Neither may be nil.
type Heights [2]*uint64

// Snapshot is a bridge at one block of each ledger, and the state that it should have there.
type Snapshot struct {
	history.History
	Reconciliation *history.Reconciliation
	Ledgers        [2]LedgerState // indexed by protocol.Side
	// Related are the predecessors and successors that share the backing while an end is waiting or retired.
	Related []*Snapshot

	isNewest  bool // The blocks were not named by the caller.
	contracts Contracts
	nodes     Contracts                    // not tied to the blocks
	lanes     [2][protocol.Lanes]*laneLogs // by the source's side
	debts     debtLogs
	earlier   *Snapshot // of the predecessor, once it has been needed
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
	// The state comes first, because a node that is not an archive node may prune it while the logs are being read.
	l := &lookups{ctx: ctx}
	vault, minter := s.contracts[protocol.Ashgrove], s.contracts[protocol.Brindle]
	s.Supply = s.amount(l, protocol.Brindle, minter.Token, token.PackTotalSupply())
	holder := s.Holder().Bridge
	s.Balance = s.amount(l, protocol.Ashgrove, vault.Token, token.PackBalanceOf(holder))
	s.Owed = s.amount(l, protocol.Ashgrove, holder, bridge.Endpoint.PackTotalOwed())
	if status := s.holder().Ledgers[protocol.Ashgrove].Status; status.InPhase() == bridge.Retired {
		s.Balance += s.amount(l, protocol.Ashgrove, vault.Token, token.PackBalanceOf(status.Successor))
	}
	var ownDebts int64
	if full != nil {
		ownDebts = s.ownDebts(l)
	}

	for _, deployment := range s.deployments() {
		if deployment.Ledgers[protocol.Ashgrove].Status.Epoch > 0 { // Only a repair can have voided an inherited debt.
			deployment.readPredecessors(l)
		}
	}

	for _, deployment := range s.deployments() {
		deployment.matchLanes(l)
	}
	l.readAhead = sync.OnceFunc(func() {
		for _, deployment := range s.deployments() {
			deployment.readDebts(l, nil)
		}
	})
	for _, related := range s.Related {
		related.reconcile(l)
		if l.err == nil {
			s.Elsewhere += related.Reconciliation.Minter.InFlight() + related.Reconciliation.Vault.InFlight()
		}
		if l.err == nil && related == s.holder() && !related.Payouts.Retired {
			for _, debt := range slices.Concat(related.Reconciliation.ForgedDebts, related.Reconciliation.RestoredDebts) {
				s.OwedInError += debt.Amount.Int64()
			}
		}
	}
	s.reconcile(l)
	for _, deployment := range s.deployments() {
		if l.err == nil && s.isNewest {
			unsettled := deployment.checkSettled()
			l.err = cmp.Or(l.err, unsettled)
		}
	}
	if l.err == nil && full != nil {
		return full.run(l, s, ownDebts)
	}
	return l.err
}

func (s *Snapshot) deployments() []*Snapshot { return append([]*Snapshot{s}, s.Related...) }

// WithoutDeferredRepairs leaves out each related deployment whose only faults are those of an end that is waiting and paused. That
// end can be repaired once it has opened, and not before, and it carries nothing out meanwhile.
func (s *Snapshot) WithoutDeferredRepairs() *Snapshot {
	rest := *s
	rest.Related = slices.DeleteFunc(slices.Clone(s.Related), func(d *Snapshot) bool {
		r := d.Reconciliation
		return len(r.ForgedDebts)+len(r.RestoredDebts) == 0 && slices.ContainsFunc(d.Ledgers[:], func(end LedgerState) bool {
			return end.Status.InPhase() == bridge.Waiting && end.Status.Paused && r.Inbox(end.Side.Other()).Sound()
		})
	})
	return &rest
}

// Holder returns the Vault that is in service, which holds the dollars, or else the one that is still moving them to its successor.
func (s *Snapshot) Holder() bridge.Bridge { return s.holder().contracts[protocol.Ashgrove] }

// Payee returns the Vault into which a shortfall must be paid.
//
// SECURITY: anyone can finish a retired Vault's move before a payment to it lands, and nothing leaves it after that.
func (s *Snapshot) Payee() common.Address {
	if status := s.holder().Ledgers[protocol.Ashgrove].Status; status.InPhase() == bridge.Retired {
		return status.Successor
	}
	return s.Holder().Bridge
}

func (s *Snapshot) holder() *Snapshot {
	all := s.deployments()
	return all[max(0, slices.IndexFunc(all, func(d *Snapshot) bool {
		vault := d.Ledgers[protocol.Ashgrove]
		next := s.find(vault.Status.Successor)
		return vault.inService() || vault.Status.InPhase() == bridge.Retired && next != nil && next.Ledgers[protocol.Ashgrove].Status.InPhase() == bridge.Waiting
	}))]
}

// SurplusAsOf returns the surplus of a sound bridge, less what the Vault has been given since an earlier block of Ashgrove.
// No repair may lie between.
func (s *Snapshot) SurplusAsOf(ctx context.Context, block ethrpc.Header) (int64, error) {
	now, l := s.holder(), &lookups{ctx: ctx}
	then, vault := &Snapshot{contracts: now.contracts}, now.contracts[protocol.Ashgrove]
	then.Ledgers[protocol.Ashgrove].Head = block
	status, err := vault.Status(ctx, block.Hash)
	if err != nil {
		return 0, err
	}
	// Deposits and payouts change the balance by just as much as they change the lanes' values and the debts.
	lanes := new(big.Int)
	for lane := range protocol.Lanes {
		latest := now.Ledgers[protocol.Ashgrove].Status
		lanes.Add(lanes, latest.Outbox[lane].Value).Sub(lanes, status.Outbox[lane].Value)
		lanes.Sub(lanes, latest.Cursors[lane].Value).Add(lanes, status.Cursors[lane].Value)
	}
	balance := then.amount(l, protocol.Ashgrove, vault.Token, token.PackBalanceOf(vault.Bridge))
	if status.InPhase() == bridge.Retired {
		balance += then.amount(l, protocol.Ashgrove, vault.Token, token.PackBalanceOf(status.Successor))
	}
	debtor := vault.Bridge
	if status.InPhase() == bridge.Waiting { // It had yet to take over the debts, but perhaps not the dollars that cover them.
		debtor = now.Ledgers[protocol.Ashgrove].predecessor
	}
	owed := then.amount(l, protocol.Ashgrove, debtor, bridge.Endpoint.PackTotalOwed())
	return int64(balance) - int64(owed) + lanes.Int64() - int64(s.Reconciliation.NeededBacking), l.err
}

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

func (s *Snapshot) matchLanes(l *lookups) {
	deployment := protocol.Deployment{Ashgrove: s.contracts[protocol.Ashgrove].End, Brindle: s.contracts[protocol.Brindle].End}
	for _, direction := range protocol.Directions {
		source, destination, channel := direction.Source(), direction.Destination(), s.Channel(direction)
		repairs, err := readRepairs(l.ctx, s.contracts[destination], s.Ledgers[destination])
		if !l.ok(destination, err) {
			return
		}
		channel.Repairs, channel.InService = repairs, s.Ledgers[destination].inService()
		channel.Retired = s.Ledgers[destination].Status.InPhase() == bridge.Retired
		for lane, origin := range deployment.Route(direction).Origin() {
			s.lanes[source][lane] = newLaneLogs(l, s, direction, lane)
			channel.Lanes[lane] = history.Lane{
				LaneLogs: s.lanes[source][lane], Seed: origin.Hash,
				Outbox: s.Ledgers[source].Status.Outbox[lane], Cursor: s.Ledgers[destination].Status.Cursors[lane],
			}
		}
	}
	s.debts = debtLogs{lookups: l, vault: s.contracts[protocol.Ashgrove], snapshot: s, records: map[[2]common.Address]bridge.Creditor{}}
	s.debts.paymentCount = sync.OnceValues(func() (*big.Int, error) {
		return s.debts.vault.DebtPayments(l.ctx, s.Ledgers[protocol.Ashgrove].Head.Hash)
	})
	s.Debts = s.debts
	history.MatchLanes(&s.History, s.Ledgers[protocol.Ashgrove].Head.Number)
}

// reconcile follows matchLanes.
func (s *Snapshot) reconcile(l *lookups) {
	if l.err == nil && s.Reconciliation == nil {
		s.Reconciliation = history.Reconcile(&s.History)
		s.confirmDebts(s.debts)
	}
}

// readDebts reads all the state that reconcile may need, and that a successor may need about some more creditors.
func (s *Snapshot) readDebts(l *lookups, more []common.Address) {
	if l.err != nil {
		return
	}
	_, err := s.debts.paymentCount()
	l.ok(protocol.Ashgrove, err)
	var heirs []common.Address
	for _, creditor := range append(s.Creditors(), more...) {
		if s.debts.Owed(creditor); s.debts.inherited(creditor).Owed > 0 {
			heirs = append(heirs, creditor)
		}
	}
	if len(heirs) > 0 && len(more)+len(s.Payouts.Repairs) > 0 { // Otherwise nothing asks about the predecessor, and its status has not been read.
		s.matchPredecessor(l).readDebts(l, heirs)
	}
}

// readPredecessors reads the status of each deployment whose debts the Vault took over, at the same blocks.
func (s *Snapshot) readPredecessors(l *lookups) {
	if vault := s.Ledgers[protocol.Ashgrove].predecessor; s.earlier == nil && vault != (common.Address{}) && l.err == nil {
		s.earlier = s.relative(l, protocol.Ashgrove, vault)
		s.earlier.readStatus(l)
		s.earlier.readPredecessors(l)
	}
}

// matchPredecessor matches the lanes of the deployment that the Vault took over from. After an error it may return nil.
func (s *Snapshot) matchPredecessor(l *lookups) *Snapshot {
	if s.readPredecessors(l); l.err == nil && s.earlier.Debts == nil {
		s.earlier.matchLanes(l)
	}
	return s.earlier
}

// confirmDebts catches a node that left out the payment of a forged debt, which would make a repair void a later and true one.
func (s *Snapshot) confirmDebts(l debtLogs) {
	vault := s.contracts[protocol.Ashgrove]
	for _, debt := range s.Reconciliation.ForgedDebts {
		since := s.Reconciliation.ForgedSince[debt.Creditor]
		creditor := l.recordIn(vault.Bridge, debt.Creditor)
		err := l.err
		for part := 0; part < since.Parts && err == nil; part++ {
			var log types.Log
			log, err = vault.LastPayment(l.ctx, creditor)
			paid, _ := bridge.ParseDebt(&log) // LastPayment has parsed it.
			creditor.Payments, creditor.PaidAt = creditor.Payments-1, paid.PreviousPaidAt
		}
		var payment types.Log
		if err == nil && l.paidSince(creditor, since.Block) {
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
