package admin

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// This file repeats the contracts' rules because a timelocked call cannot be simulated, and a mistake that is found at
// execution costs a second timelock.

const (
	minPayoutGas = 50_000
	maxBurst     = protocol.Amount(1<<56 - 1)
)

// Caps sets each inbox's caps. A zero field keeps its value. A lower cap or a slower refill is immediate, and the
// opposite is timelocked.
func Caps(contracts []*Contract, change bindings.CapLimits) Task {
	return onEach(contracts, func(r *viewBatch) (calls []Call, err error) {
		has := r.status.Allowance.Limits
		wanted := bindings.CapLimits{
			Daily: cmp.Or(change.Daily, has.Daily), Burst: cmp.Or(change.Burst, has.Burst), RefillSeconds: cmp.Or(change.RefillSeconds, has.RefillSeconds),
		}
		daily, burst, largest := protocol.Amount(wanted.Daily), protocol.Amount(wanted.Burst), r.status.Limits().Max()
		if burst-protocol.Reserve(burst) < largest {
			return nil, fmt.Errorf("nine tenths of the burst cap must hold the largest transfer, %s, and %s is too low: to stop the bridge, pause it", largest, burst)
		}
		if daily-daily/5 < largest {
			return nil, fmt.Errorf("eight tenths of the daily cap must hold the largest transfer, %s, and %s is too low: to stop the bridge, pause it", largest, daily)
		}
		if burst > maxBurst {
			return nil, fmt.Errorf("the burst cap must be at most %s", maxBurst)
		}

		lower := bindings.CapLimits{
			Daily: min(wanted.Daily, has.Daily), Burst: min(wanted.Burst, has.Burst), RefillSeconds: max(wanted.RefillSeconds, has.RefillSeconds),
		}
		if lower != has {
			calls = append(calls, r.immediate(r.contract.Inbox, inbox.PackLowerCaps(lower), "lower the caps to %s", describeCaps(lower)))
		}
		if wanted != lower {
			calls = append(calls, r.timelocked(r.contract.Inbox, inbox.PackSetCaps(wanted), "raise the caps to %s", describeCaps(wanted)))
		}
		return calls, nil
	})
}

// SetConfirmations sets the confirmations that later entries of a ledger's outbox need.
func SetConfirmations(contracts []*Contract, wanted [protocol.Lanes]uint32) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		if wanted[0] == 0 || !slices.IsSorted(wanted[:]) {
			return nil, errors.New("each lane needs at least one confirmation, and at least as many as the lane before it")
		}
		has := r.status.Confirmations.Current
		if wanted == has {
			return nil, nil
		}
		// No service starts without the state at the deepest lane's block, and deposits would still lock money.
		if deepest := wanted[protocol.Lanes-1]; deepest > has[protocol.Lanes-1] {
			if err := deploy.CheckState(r.ctx, r.branch.RPC, r.head, uint64(deepest)); err != nil {
				return nil, err
			}
		}
		return []Call{r.timelocked(r.endpoint(), endpoint.PackSetConfirmations(wanted), "change the confirmations from %v to %v", has, wanted)}, nil
	})
}

// SetCheckpointSize sets the most entries of a lane that a ledger's inbox has to take in one transaction.
func SetCheckpointSize(contracts []*Contract, size uint32) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		if size == 0 {
			return nil, errors.New("the checkpoint size must be at least 1")
		}
		if size == r.status.CheckpointSize {
			return nil, nil
		}
		if largest := bridge.DefaultSettings(r.contract.Side).CheckpointSize; size > max(largest, r.status.CheckpointSize) {
			return nil, fmt.Errorf("the checkpoint size must be at most %d: a checkpoint that fits no transaction stops its lane for a whole timelock", largest)
		}
		if size > r.status.CheckpointSize {
			if err := r.checkFits(size); err != nil {
				return nil, err
			}
		}
		return []Call{r.timelocked(r.contract.Inbox, inbox.PackSetCheckpointSize(size), "change the checkpoint size from %d to %d", r.status.CheckpointSize, size)}, nil
	})
}

// checkFits measures, as `trestle deploy` does, whether a checkpoint of that size fits a transaction at today's prices.
func (r *viewBatch) checkFits(size uint32) error {
	costs, err := r.costs()
	if err != nil {
		return err
	}
	var payoutGas uint32
	if r.contract.Side == protocol.Ashgrove {
		payoutGas = r.payoutRules().Gas
	}
	return costs.Check(size, payoutGas)
}

// SetPayoutRules sets how the Escrow pays. Zero gas or a nil probe keeps that setting.
func SetPayoutRules(bridge Bridge, gas uint32, probe *bool) Task {
	return onEach([]*Contract{bridge[protocol.Ashgrove]}, func(r *viewBatch) ([]Call, error) {
		has := r.payoutRules()
		wanted := bindings.IEscrowPayoutRules{Gas: cmp.Or(gas, has.Gas), Probe: *cmp.Or(probe, &has.Probe)}
		if wanted.Gas < minPayoutGas {
			return nil, fmt.Errorf("a payout must be given at least %d gas", minPayoutGas)
		}
		if wanted == has {
			return nil, nil
		}
		if err := r.checkPayoutGas(has.Gas, wanted.Gas); err != nil {
			return nil, err
		}
		return []Call{r.timelocked(r.contract.Custodian, escrow.PackSetPayoutRules(wanted), "pay out with %s", describePayoutRules(wanted))}, nil
	})
}

// checkPayoutGas refuses a lower gas that would turn payouts into debts, and a higher one that would leave a delivery no room.
// If checkpoints are too large already, it asks room for one entry only, so that both can be corrected within one timelock.
func (r *viewBatch) checkPayoutGas(has, wanted uint32) error {
	if wanted == has {
		return nil
	}
	costs, err := r.costs()
	if err != nil {
		return err
	} else if wanted < has {
		return costs.Check(0, wanted)
	}
	size := r.status.CheckpointSize
	if room := costs.Fitting(wanted); room == 0 || room < size && costs.Fitting(has) >= size {
		return fmt.Errorf("with %d gas for a payout, a transaction of %d gas has room for %d entries, and a checkpoint has up to %d, so releases would stop",
			wanted, costs.Transaction, room, size)
	}
	return nil
}

func (r *viewBatch) costs() (deploy.Costs, error) {
	if known := r.contract.costs; known != nil {
		return *known, nil
	}
	costs, err := r.contract.deployed().MeasureCosts(r.ctx, r.head, r.contract.Custodian)
	if errors.Is(err, deploy.ErrNotMeasured) {
		return costs, nil
	}
	return costs, err
}

func (r *viewBatch) payoutRules() bindings.IEscrowPayoutRules {
	return view(r, r.status.Contracts.Custodian, escrow.PackPayoutRules(), escrow.UnpackPayoutRules)
}

// Terms is a change of what a transfer must pay. A zero field keeps its value.
type Terms struct {
	Minimum      protocol.Amount
	FeesGwei     *[protocol.Lanes]uint64
	FeeRecipient common.Address
	// Force is the admin's word that no transaction which a reorg dropped pays a fee that is lowered to.
	Force bool
}

// SetTerms changes the terms of each outbox.
func SetTerms(contracts []*Contract, change Terms) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		if largest := r.status.Limits().Max(); change.Minimum > largest {
			return nil, fmt.Errorf("the minimum must be at most the largest transfer, %s", largest)
		}
		has := r.status.Terms
		wanted := bindings.Terms{
			Minimum:  new(big.Int).SetUint64(cmp.Or(uint64(change.Minimum), has.Minimum.Uint64())),
			FeesGwei: *cmp.Or(change.FeesGwei, &has.FeesGwei), FeeRecipient: cmp.Or(change.FeeRecipient, has.FeeRecipient),
		}
		// SECURITY: without a mark, a repair shuts out dropped transactions by raising the terms. No end keeps old fees, but every way back to one is a fall.
		for lane, fee := range wanted.FeesGwei {
			if fee >= 1<<56 {
				return nil, fmt.Errorf("a fee must be under 2^56 gwei, and %d is not", fee)
			} else if fee < has.FeesGwei[lane] && (r.status.Paused || r.status.RepairedAt != 0) && !change.Force && !r.marksFees() {
				return nil, fmt.Errorf("this end is paused or has been repaired, so with a lower fee in lane %d, a transaction that a reorg dropped could pay again. "+
					"Add --force if the lane never had a fee of %d gwei, or if no reorg has dropped a delivered transfer", lane, fee)
			}
		}
		data := endpoint.PackSetTerms(wanted)
		if slices.Equal(data, endpoint.PackSetTerms(has)) {
			return nil, nil
		}
		return []Call{r.timelocked(r.endpoint(), data, "ask %s", describeTerms(wanted))}, nil
	})
}

// CollectFees has each end, in service or retired, send its fees to its fee recipient. Any key may send it.
func CollectFees(contracts []*Contract) Task {
	return onEach(contracts, func(r *viewBatch) (calls []Call, _ error) {
		ends := r.contract.Ends()
		for _, end := range ends[:slices.Index(ends, r.endpoint())+1] {
			fees, err := r.branch.RPC.Balance(r.ctx, end, r.head.Hash)
			if err != nil {
				return nil, err
			}
			if fees.Sign() > 0 {
				summary := fmt.Sprintf("send %s wei of fees to %s", fees, view(r, end, endpoint.PackTerms(), endpoint.UnpackTerms).FeeRecipient)
				calls = append(calls, Call{Contract: r.contract, To: end, Data: endpoint.PackSweepFees(), Summary: summary})
			}
		}
		return calls, nil
	})
}

// SetRefused makes Brindle refund deposits to the recipients, or credit them again.
func SetRefused(bridge Bridge, recipients []common.Address, refused bool) Task {
	verb := map[bool]string{true: "refund deposits to %s", false: "credit deposits to %s again"}[refused]
	return onEach([]*Contract{bridge[protocol.Brindle]}, func(r *viewBatch) (calls []Call, err error) {
		for _, recipient := range recipients {
			if view(r, r.contract.Custodian, mint.PackRefused(recipient), mint.UnpackRefused) != refused {
				calls = append(calls, r.immediate(r.contract.Custodian, mint.PackSetRefused(recipient, refused), verb, recipient))
			}
		}
		return calls, nil
	})
}
