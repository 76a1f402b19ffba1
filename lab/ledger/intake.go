package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/ledger/peer"
	"trestle.example/trestle/lab/ledger/pool"
)

// quorumTimeout is how long a client waits for the validators to take its transaction.
const quorumTimeout = 3 * time.Second

var errCatchingUp = errors.New("this node is catching up, and would give stale answers: ask another, or wait until eth_syncing is false")

// submit accepts each of a client's transactions once a majority of the validators hold it on disk. Then the loss
// of any one node, even this one, cannot lose it.
//
// It refuses one only if every validator does, because a single holder may include it, and their heads and pools differ
// for a moment after every block. While they disagree, it asks again.
func (n *Node) submit(ctx context.Context, txs []*types.Transaction) []error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	verdicts := make([]error, len(txs))
	var open []*submission
	for i, tx := range txs {
		if verdicts[i] = n.screen(tx); verdicts[i] == nil {
			open = append(open, &submission{tx: tx, verdict: &verdicts[i], contested: n.replica.Pool.Get(tx.Hash()) != nil})
		}
	}
	for round := 0; len(open) > 0; round++ {
		n.poll(ctx, open)
		open = slices.DeleteFunc(open, func(s *submission) bool { return s.decide(len(n.cfg.Validators), round) })
		if len(open) > 0 && !peer.Pause(ctx) {
			break
		}
	}
	for i, tx := range txs {
		if verdicts[i] == nil && n.validator == nil {
			// A follower's pool serves pending nonces and is a spare copy. Its state may lag, so its
			// opinion does not count.
			_, _ = n.replica.Pool.Add(tx)
		}
	}
	return verdicts
}

// submission is a transaction that the validators are being asked to take.
type submission struct {
	tx      *types.Transaction
	verdict *error
	tally   peer.Tally // of the latest round
	// contested is set once some node has been seen to hold the transaction.
	contested bool
}

// poll offers the transactions to every validator, and takes the tallies.
func (n *Node) poll(ctx context.Context, open []*submission) {
	ballots := make([]peer.Ballot, len(open))
	for i, s := range open {
		if s.tally = (peer.Tally{}); n.validator != nil {
			_, verdict := n.admit(s.tx)
			s.tally.Count(verdict)
		}
		ballots[i] = n.relay.Offer(s.tx)
	}
	synced := n.syncPool() == nil
	for i, s := range open {
		if !synced {
			s.contested, s.tally.Holders = true, 0
		}
		ballots[i].Await(ctx, &s.tally, len(n.cfg.Validators)/2+1)
	}
}

// decide sets the verdict that the tally allows, and reports whether asking again would be pointless.
func (s *submission) decide(validators, round int) (done bool) {
	refusals, majority := s.tally.Refusals, validators/2+1
	s.contested = s.contested || s.tally.Holders > 0
	switch {
	case slices.ContainsFunc(refusals, says(pool.ErrDropped)): // It is in the log, so it binds them all.
		*s.verdict = pool.ErrDropped
		return true
	case s.tally.Holders >= majority:
		*s.verdict = nil
		return true
	case s.contested || len(refusals) < majority:
		*s.verdict = peer.ErrNoQuorum
		return false
	case len(refusals) == validators && round == 0:
		*s.verdict = refusals[0]
		return true
	default:
		// A validator that was silent may have taken it, even with a nonce that the others say is used: it may know of a reorg
		// that they do not. Their reason still tells the sender what to change.
		*s.verdict = fmt.Errorf("%w; those that answered say: %w", peer.ErrNoQuorum, refusals[0])
	}
	return round > 0
}

// says matches a refusal by its text, which is all that another validator sends.
func says(reason error) func(error) bool {
	return func(refusal error) bool { return strings.HasPrefix(refusal.Error(), reason.Error()) }
}

// screen makes the refusals that no other validator can contradict. Like geth, it does not check again what its pool holds, even after a fork.
func (n *Node) screen(tx *types.Transaction) error {
	if err := n.replica.Check(tx); err != nil && n.replica.Pool.Get(tx.Hash()) == nil {
		return err
	}
	if n.replica.Dropped(tx.Hash()) {
		return pool.ErrDropped
	}
	if n.replica.Included(tx.Hash()) {
		return fmt.Errorf("%w: this transaction is already in a block", core.ErrNonceTooLow)
	}
	return nil
}

// syncPool stops the node if what its pool has taken cannot be saved.
func (n *Node) syncPool() error {
	err := n.replica.Pool.Sync()
	if err != nil {
		n.stop(fmt.Errorf("save the waiting transactions in %s: %w", n.cfg.DataDir, err))
	}
	return err
}

// admit puts a transaction into a validator's pool.
func (n *Node) admit(tx *types.Transaction) (fresh bool, err error) {
	if n.replica.Pool.Get(tx.Hash()) != nil { // most arrive three times: spare the signature check
		return false, nil
	}
	if err := errors.Join(n.replica.Check(tx), n.replica.CheckFee(tx)); err != nil && !n.replica.Included(tx.Hash()) {
		return false, err
	}
	return n.replica.Pool.Add(tx)
}

// admitFromPeer passes on what is new, since the peer may not have reached the leader.
func (n *Node) admitFromPeer(txs []*types.Transaction) ([]error, error) {
	if !n.ready.Load() {
		return nil, errCatchingUp
	}
	verdicts := make([]error, len(txs))
	for i, tx := range txs {
		var fresh bool
		if fresh, verdicts[i] = n.admit(tx); fresh {
			n.relay.Offer(tx)
		}
	}
	return verdicts, n.syncPool()
}
