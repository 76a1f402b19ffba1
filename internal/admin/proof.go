package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"trestle.example/trestle/internal/ethrpc"
)

// proofTimeout is how long a command waits for its own transaction to show that a ledger's nodes are current.
const proofTimeout = 2 * time.Minute

// proof is the block with a transaction that this command has sent, or why there is none.
//
// SECURITY: if this clock is slow, nodes that lag by as much show blocks that pass for new. They cannot show that one early.
type proof struct {
	block    uint64
	giveUpAt time.Time
	err      error
}

type proofs map[*Contract]proof

// lacking returns the ledgers that a proposal leaves alone, with neither the signers' time nor a proof. One whose proof has failed
// counts as Unread. A command without a key can have no proof.
func (p proofs) lacking(proposal *Proposal, o Options) (unproved []*Contract) {
	if o.Key == nil || o.goesOn || proposal.Unread != nil {
		return nil
	}
	var unread error
	for _, premise := range proposal.premises {
		contract := premise.contract
		if slices.ContainsFunc(proposal.Calls, func(c Call) bool { return c.Contract == contract }) ||
			contract.IsUnwitnessed == nil || !contract.IsUnwitnessed() {
			continue
		}
		switch got, isTried := p[contract]; {
		case isTried && got.err == nil && premise.block.Number >= got.block:
		case isTried && (got.err != nil || time.Now().After(got.giveUpAt)):
			unread = errors.Join(unread, fmt.Errorf("%s: there is nothing to do as of block %d of %s, but %w whether the nodes lag: "+
				"no three signers gave the time, and no transaction of this key showed it: %w", contract.Side, premise.block.Number,
				formatTime(premise.block.Time), ethrpc.ErrCannotTell, cmp.Or(got.err, errors.New("the nodes have gone back"))))
		default:
			unproved = append(unproved, contract)
		}
	}
	if len(unproved) == 0 {
		proposal.Unread = unread
	}
	return unproved
}

// get sends a transaction that does nothing on each ledger that has had none, and waits for its block.
func (p proofs) get(ctx context.Context, contracts []*Contract, o Options) {
	quiet := o
	quiet.Out = io.Discard
	for _, contract := range contracts {
		if _, isTried := p[contract]; isTried {
			continue
		}
		o.say("%s: sending a transaction that does nothing, to see that the nodes are current", contract.Side)
		got := proof{giveUpAt: time.Now().Add(proofTimeout)}
		soon, cancel := context.WithDeadline(ctx, got.giveUpAt)
		// SECURITY: without the random data, it could be the very transaction that an earlier command sent.
		txs, err := quiet.sendInOrder(soon, []Call{{Contract: contract, To: o.Key.Address(), Summary: "do nothing", Data: []byte(rand.Text()), mayRepeat: true}})
		cancel()
		if got.err = err; err == nil {
			got.block = txs[0].receipt.Block
		}
		p[contract] = got
	}
}
