package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/ledger/peer"
)

// quorumTimeout is how long a client waits for the validators to take its transaction.
const quorumTimeout = 3 * time.Second

var errCatchingUp = errors.New("this node is catching up, and would give stale answers: ask another, or wait until eth_syncing is false")

// submit accepts each of a client's transactions once a majority of the validators hold it. Then the loss
// of any one node, even this one, cannot lose it.
func (n *Node) submit(ctx context.Context, txs []*types.Transaction) []error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	verdicts, ballots := make([]error, len(txs)), make([]peer.Ballot, len(txs))
	for i, tx := range txs {
		if verdicts[i] = n.screen(tx); verdicts[i] == nil {
			ballots[i] = n.relay.Offer(tx)
		}
	}
	others := len(n.cfg.Validators)/2 + 1
	if n.validator != nil {
		others--
	}
	for i, tx := range txs {
		if verdicts[i] != nil {
			continue
		}
		if verdicts[i] = ballots[i].Await(ctx, others); verdicts[i] == nil && n.validator == nil {
			// A follower's pool serves pending nonces and is a spare copy. Its state may lag, so its
			// opinion does not count.
			_, _ = n.replica.Pool.Add(tx)
		}
	}
	return verdicts
}

func (n *Node) screen(tx *types.Transaction) error {
	if err := n.replica.Check(tx); err != nil {
		return err
	}
	if n.replica.Included(tx.Hash()) {
		return fmt.Errorf("%w: this transaction is already in a block", core.ErrNonceTooLow)
	}
	if n.validator == nil {
		return nil
	}
	_, err := n.admit(tx)
	return err
}

// admit puts a transaction into a validator's pool.
func (n *Node) admit(tx *types.Transaction) (fresh bool, err error) {
	if n.replica.Pool.Get(tx.Hash()) != nil { // most arrive three times: spare the signature check
		return false, nil
	}
	if err := errors.Join(n.replica.Check(tx), n.replica.CheckFee(tx)); err != nil {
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
	return verdicts, nil
}
