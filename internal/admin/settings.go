package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// minThreshold is the contracts'. Their rules are checked here too, since a timelocked call cannot be rehearsed,
// and a mistake found at execution costs a second timelock.
const minThreshold = 3

// onEach makes a task of what one end needs.
func onEach(ends []*End, missing func(*reading) ([]Call, error)) Task {
	return func(ctx context.Context) (proposal Proposal, err error) {
		for _, end := range ends {
			r := end.read(ctx)
			calls, err := missing(r)
			if err = cmp.Or(r.err, end.wrap(err)); err != nil {
				return Proposal{}, err
			}
			proposal.Calls = append(proposal.Calls, calls...)
		}
		return proposal, nil
	}
}

func (r *reading) immediate(data []byte, format string, args ...any) Call {
	return Call{End: r.end, Summary: fmt.Sprintf(format, args...), Data: data}
}

func (r *reading) timelocked(data []byte, format string, args ...any) Call {
	return Call{End: r.end, Summary: fmt.Sprintf(format, args...), Data: data, Timelocked: true}
}

// Caps sets each inbox's caps. Zero keeps a cap as it is. What falls does so at once, and what rises takes the timelock.
func Caps(ends []*End, daily, burst protocol.Amount) Task {
	return onEach(ends, func(r *reading) (calls []Call, err error) {
		allowance := r.status().Allowance
		hasDaily, hasBurst := protocol.Amount(allowance.DailyCap), protocol.Amount(allowance.BurstCap)
		daily, burst := cmp.Or(daily, hasDaily), cmp.Or(burst, hasBurst)
		if least := min(daily, burst); least-least/10 < protocol.MaxAmount {
			return nil, fmt.Errorf("nine tenths of a cap must hold the largest transfer, %s, and %s is too low: to stop the bridge, pause it",
				protocol.MaxAmount, least)
		}

		const change = "%s the caps: daily %s to %s, burst %s to %s"
		lowDaily, lowBurst := min(daily, hasDaily), min(burst, hasBurst)
		if lowDaily != hasDaily || lowBurst != hasBurst {
			data := chain.Endpoint.PackLowerCaps(uint64(lowDaily), uint64(lowBurst))
			calls = append(calls, r.immediate(data, change, "lower", hasDaily, lowDaily, hasBurst, lowBurst))
		}
		if daily != lowDaily || burst != lowBurst {
			data := chain.Endpoint.PackSetCaps(uint64(daily), uint64(burst))
			calls = append(calls, r.timelocked(data, change, "raise", lowDaily, daily, lowBurst, burst))
		}
		return calls, nil
	})
}

// Rotation is a change of the signer set.
type Rotation struct {
	Remove, Add []common.Address
	Threshold   uint8 // zero keeps it
}

// Rotate changes the signers. Signatures by those who stay remain good, so it needs no pause.
func Rotate(ends []*End, change Rotation) Task {
	return onEach(ends, func(r *reading) ([]Call, error) {
		status := r.status()
		signers, threshold, err := change.apply(status.Signers, status.Threshold)
		if err != nil || slices.Equal(signers, status.Signers) && threshold == status.Threshold {
			return nil, err
		}
		return []Call{r.timelocked(chain.Endpoint.PackSetSigners(signers, threshold),
			"remove signers %v and add %v, making %d of %d", change.Remove, change.Add, threshold, len(signers))}, nil
	})
}

func (c Rotation) apply(current []common.Address, threshold uint8) ([]common.Address, uint8, error) {
	signers := slices.DeleteFunc(slices.Clone(current), func(signer common.Address) bool { return slices.Contains(c.Remove, signer) })
	signers = append(signers, c.Add...)
	slices.SortFunc(signers, common.Address.Cmp)
	signers, threshold = slices.Compact(signers), cmp.Or(c.Threshold, threshold)

	for _, address := range c.Remove {
		if slices.Contains(c.Add, address) {
			return nil, 0, fmt.Errorf("%s is both removed and added", address)
		}
		// A mistyped address would leave a stolen key in the set. Once the change is made, it is rightly absent.
		if !slices.Contains(current, address) && !slices.Equal(signers, current) {
			return nil, 0, fmt.Errorf("%s is not a signer; they are %v", address, current)
		}
	}
	if slices.Contains(signers, common.Address{}) {
		return nil, 0, errors.New("the zero address cannot sign")
	}
	if size := len(signers); threshold < minThreshold || int(threshold) > size || int(threshold) <= size/2 {
		return nil, 0, fmt.Errorf("that makes %d of %d, and the threshold must be a majority of at least %d", threshold, size, minThreshold)
	}
	return signers, threshold, nil
}

// SetMonitors gives accounts the right to pause, or takes it away.
func SetMonitors(ends []*End, accounts []common.Address, allowed bool) Task {
	verb := map[bool]string{true: "let %s pause", false: "no longer let %s pause"}[allowed]
	return onEach(ends, func(r *reading) (calls []Call, err error) {
		for _, account := range accounts {
			if view(r, chain.Endpoint.PackIsMonitor(account), chain.Endpoint.UnpackIsMonitor) != allowed {
				calls = append(calls, r.immediate(chain.Endpoint.PackSetMonitor(account, allowed), verb, account))
			}
		}
		return calls, nil
	})
}

// SetRefused has Brindle refund deposits to recipients, or credit them again.
func SetRefused(bridge Bridge, recipients []common.Address, refused bool) Task {
	minter, verb := bindings.NewMinter(), map[bool]string{true: "refund deposits to %s", false: "credit deposits to %s again"}[refused]
	return onEach([]*End{bridge.Brindle}, func(r *reading) (calls []Call, err error) {
		for _, recipient := range recipients {
			if view(r, minter.PackRefused(recipient), minter.UnpackRefused) != refused {
				calls = append(calls, r.immediate(minter.PackSetRefused(recipient, refused), verb, recipient))
			}
		}
		return calls, nil
	})
}

// SetTerms sets the least transfer, and the fee for each in wei.
func SetTerms(ends []*End, minimum protocol.Amount, feeWei uint64) Task {
	least, fee := big.NewInt(int64(min(minimum, math.MaxInt64))), new(big.Int).SetUint64(feeWei)
	return onEach(ends, func(r *reading) ([]Call, error) {
		if minimum == 0 || minimum > protocol.MaxAmount {
			return nil, fmt.Errorf("the minimum must be more than 0 and at most %s", protocol.MaxAmount)
		}
		hasLeast := view(r, chain.Endpoint.PackMinimum(), chain.Endpoint.UnpackMinimum)
		hasFee := view(r, chain.Endpoint.PackFee(), chain.Endpoint.UnpackFee)
		if r.err != nil || hasLeast.Cmp(least) == 0 && hasFee.Cmp(fee) == 0 {
			return nil, nil
		}
		return []Call{r.timelocked(chain.Endpoint.PackSetTerms(least, fee), "set the minimum to %s and the fee to %d wei", minimum, fee)}, nil
	})
}

// HandOver makes another account the admin.
func HandOver(ends []*End, successor common.Address) Task {
	return onEach(ends, func(r *reading) ([]Call, error) {
		if successor == (common.Address{}) {
			return nil, errors.New("the zero address cannot be the admin")
		}
		admin := view(r, chain.Endpoint.PackAdmin(), chain.Endpoint.UnpackAdmin)
		if admin == successor {
			return nil, nil
		}
		return []Call{r.timelocked(chain.Endpoint.PackSetAdmin(successor), "make %s the admin, in place of %s", successor, admin)}, nil
	})
}

// Cancel withdraws a notice, wherever it stands.
func Cancel(ends []*End, id common.Hash) Task {
	return onEach(ends, func(r *reading) ([]Call, error) {
		if readyAt := view(r, chain.Endpoint.PackReadyAt(id), chain.Endpoint.UnpackReadyAt); r.err != nil || readyAt.Sign() == 0 {
			return nil, nil
		}
		return []Call{r.immediate(chain.Endpoint.PackCancel(id), "cancel notice %s", id)}, nil
	})
}
