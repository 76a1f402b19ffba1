package admin

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
)

const day = 24 * 60 * 60

// prepared is a proposal as transactions for a multisig.
type prepared struct {
	// stages has the commands that can be sent now, and those that wait for a timelock.
	stages  [2][]command
	expires uint64
}

// prepareForMultisig prints or writes a proposal's transactions. Nothing in them is random, so cosigners can compare theirs.
func (o Options) prepareForMultisig(proposal Proposal) (err error) {
	p := prepared{expires: unix(o.Expires)}
	if now := unix(proposal.Calls[0].Contract.Fresh.Time()); o.Expires.IsZero() {
		p.expires = usualExpiry(proposal.Calls, now)
	} else if p.expires <= now {
		return fmt.Errorf("--expires must be after the present time, %s", formatTime(now))
	}
	packer := packer{choose: o.holderFor, newID: func(c command) common.Hash {
		// The history is new for every command, so the ID is too.
		_, data := c.encode(p.expires)
		return crypto.Keccak256Hash(common.BigToHash(new(big.Int).SetUint64(c.contract().ChainID)).Bytes(), c.holder.Address[:], c.previous[:], data)
	}}
	now, later := split(proposal.Calls)
	if proposal.Obstacle != nil { // No contract knows of it.
		later = nil
	}
	for i, calls := range [][]Call{now, later} {
		if p.stages[i], err = packer.pack(calls); err != nil {
			return err
		}
	}

	if o.Calldata {
		o.printCalldata(p)
	} else if err := o.writeSafeBatches(p); err != nil {
		return err
	}
	o.say("\nThese expire at %s. A cosigner gets the same data today (UTC), or on any day with --expires %[1]s.", formatTime(p.expires))
	if slices.ContainsFunc(proposal.Calls, func(c Call) bool { return !c.isUrgent }) {
		o.say("If the role makes any other call on a ledger first, they revert there: run this again.")
	}
	if proposal.Obstacle != nil {
		o.say("They only schedule the change. Run this again once it can be executed.")
	}
	return nil
}

// usualExpiry is a midnight, which leaves a day for an urgent command, and otherwise a week after any timelock.
func usualExpiry(calls []Call, now uint64) uint64 {
	life := uint64(day)
	for _, call := range calls {
		if call.timelock != nil {
			life = max(life, call.timelock.length+7*day)
		} else if !call.isUrgent {
			life = max(life, 7*day)
		}
	}
	return (now/day + 1 + (life+day-1)/day) * day
}

func (o Options) holderFor(call Call) (roleHolder, error) {
	switch {
	case call.created != nil:
		return roleHolder{}, errors.New("a multisig cannot create a contract: run `trestle admin new-executor` with --send and any key, and pass on its --executor")
	case len(call.by) == 0:
		return roleHolder{}, nil
	}
	return call.by[min(int(o.As), len(call.by)-1)], nil
}

func (o Options) printCalldata(p prepared) {
	for i, commands := range p.stages {
		if len(commands) > 0 {
			o.say("\n%s, in this order, with value 0:", [...]string{"Send now", "Send once every timelock is over"}[i])
		}
		for _, c := range commands {
			to, data := c.encode(p.expires)
			o.say("  # %s, from %s\n  chain %d\n  to    %s\n  data  %s", c.summary(), c.sender(), c.contract().ChainID, to, hexutil.Encode(data))
			if c.minGas() > 0 {
				o.say("  gas   %d or more, whatever the estimate is", c.minGas())
			}
		}
	}
}

func (c command) sender() string {
	if c.holder == (roleHolder{}) {
		return "any account"
	}
	return c.holder.Owner.Hex()
}
