package ethrpc

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// Median returns a client for sending, whose nonces, balances, estimates and tips are the middle ones of those that the nodes
// give. One node of three cannot move them, and one that is left alone is enough to send through.
func Median(ledger Client) Client {
	if members := membersOf(ledger); len(members) > 1 {
		return median{ledger, members}
	}
	return ledger
}

type median struct {
	Client
	members []Client
}

// gather returns the nodes' numbers in ascending order. A revert counts as the lowest, and is the error if it is in the middle.
//
// It waits for more than half of the nodes, unless Watch has found them to be down. Without Watch, it waits only so long, since
// a pause must get past nodes that hang.
//
// SECURITY: of two that differ, either may be a liar's. So the rest are then given as long as a node has to show that it is up.
func gather(ctx context.Context, members []Client, read func(context.Context, Client) (*big.Int, error)) (numbers []*big.Int, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failure, revert error
	var patience, tieBreak *time.Timer
	replied := make([]bool, len(members))
	askAll(ctx, members, read, func(got reply[*big.Int]) progress {
		switch replied[got.member] = true; {
		case got.err == nil:
			numbers = append(numbers, got.answer)
			if one, ok := members[got.member].(member); ok && patience == nil && tieBreak == nil && !one.isWatched() {
				patience = time.AfterFunc(2*hedgeAfter, cancel)
			}
		case IsRevert(got.err):
			numbers, revert = append(numbers, big.NewInt(-1)), got.err
		default:
			failure = cmp.Or(failure, got.err)
		}
		switch {
		case len(numbers) == 0:
			return notYet
		case 2*countOf(numbers, numbers[len(numbers)-1], textOf) > len(members):
			return done
		case 2*len(numbers) > len(members) && tieBreak == nil:
			if tieBreak = time.AfterFunc(probeTimeout, cancel); patience != nil {
				patience.Stop()
			}
		}
		for i, node := range members {
			if one, ok := node.(member); !replied[i] && (!ok || !one.isDown()) {
				return notYet
			}
		}
		return done
	})
	for _, timer := range []*time.Timer{patience, tieBreak} {
		if timer != nil {
			timer.Stop()
		}
	}
	if len(numbers) == 0 {
		return nil, failure
	}
	if slices.SortFunc(numbers, (*big.Int).Cmp); numbers[len(numbers)/2].Sign() < 0 && revert != nil {
		return nil, revert
	}
	return numbers, nil
}

func (m member) isWatched() bool {
	_, _, watched := m.group.ranked()
	return watched
}

func (m median) middle(ctx context.Context, read func(context.Context, Client) (*big.Int, error)) (*big.Int, error) {
	numbers, err := gather(ctx, m.members, read)
	if err != nil {
		return nil, err
	}
	return numbers[len(numbers)/2], nil
}

func (m median) middleAt(ctx context.Context, at common.Hash, read func(context.Context, Client) (uint64, error)) (uint64, error) {
	number, err := m.middle(ctx, func(ctx context.Context, node Client) (*big.Int, error) {
		number, err := onceItHas(ctx, node, at, func() (uint64, error) { return read(ctx, node) })
		return new(big.Int).SetUint64(number), err
	})
	if err != nil {
		return 0, err
	}
	return number.Uint64(), nil
}

func (m median) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return m.middleAt(ctx, at, func(ctx context.Context, node Client) (uint64, error) { return node.Nonce(ctx, account, at) })
}

func (m median) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	return m.middleAt(ctx, at, func(ctx context.Context, node Client) (uint64, error) { return node.EstimateGas(ctx, call, at) })
}

func (m median) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return m.middle(ctx, func(ctx context.Context, node Client) (*big.Int, error) {
		return onceItHas(ctx, node, at, func() (*big.Int, error) { return node.Balance(ctx, account, at) })
	})
}

func (m median) SuggestTip(ctx context.Context) (*big.Int, error) {
	return m.middle(ctx, func(ctx context.Context, node Client) (*big.Int, error) { return node.SuggestTip(ctx) })
}

// Send takes no one node's refusal. It then offers the transaction to each, and fails only if none takes it.
func (m median) Send(ctx context.Context, tx *types.Transaction) error {
	refusal := m.Client.Send(ctx, tx)
	if !isAnswer(refusal) && !isPermanent(refusal) {
		return refusal
	}
	kinds := map[string]int{}
	offerToEach(ctx, m.members, tx, func(err error) progress {
		if err == nil || IsAlreadyKnown(err) {
			refusal = nil
			return done
		}
		if kind := kindOfRefusal(err); isAnswer(err) {
			if kinds[kind]++; 2*kinds[kind] > len(m.members) {
				refusal = err
				return done
			}
		}
		return notYet
	})
	return refusal
}

// OverFeeCapOfMost offers a transaction to each of several nodes, and returns a refusal if more than half find it to be over
// their fee caps. The node that took it may then have passed it on to nobody.
func OverFeeCapOfMost(ctx context.Context, ledger Client, tx *types.Transaction) (refusal error) {
	members, refused, others := membersOf(ledger), 0, 0
	if len(members) == 1 {
		return nil
	}
	offerToEach(ctx, members, tx, func(err error) progress {
		if !IsOverFeeCap(err) {
			others++
		} else if refused++; 2*refused > len(members) {
			refusal = err
		}
		if refusal != nil || 2*others >= len(members) {
			return done
		}
		return notYet
	})
	return refusal
}

// offerToEach sends a transaction to every node, and passes on the replies that come soon.
//
// SECURITY: the requests outlast the wait, or a liar could call off the others' by answering first.
func offerToEach(ctx context.Context, members []Client, tx *types.Transaction, take func(error) progress) {
	ctx, cancel := context.WithTimeout(ctx, 2*hedgeAfter)
	defer cancel()
	askAll(ctx, members, func(ctx context.Context, node Client) (none struct{}, _ error) {
		one, isConnection := node.(member)
		if !isConnection {
			return none, node.Send(ctx, tx)
		}
		outcome := make(chan error, 1)
		lasting, release := one.nodes[0].untilAbandoned(context.WithoutCancel(ctx))
		go func() {
			defer release()
			outcome <- node.Send(lasting, tx)
		}()
		select {
		case err := <-outcome:
			return none, err
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}, func(got reply[struct{}]) progress { return take(got.err) })
}

// NextNonce returns the first nonce of an account that neither a block nor the mempools have used. It is the nodes' middle
// answer. A transaction takes time to reach them all, so a higher answer counts too, up to the one that the caller expects.
func (n *Nodes) NextNonce(ctx context.Context, account common.Address, expected uint64) (uint64, error) {
	read := func(ctx context.Context, node Client) (*big.Int, error) {
		nonce, err := Request[hexutil.Uint64](ctx, node.(member).Nodes, "eth_getTransactionCount", account, "pending")
		return new(big.Int).SetUint64(uint64(nonce)), err
	}
	nonces, err := gather(ctx, n.Members(), read)
	if err != nil {
		return 0, err
	}
	middle := nonces[len(nonces)/2].Uint64()
	if middle >= expected || len(n.nodes) == 1 {
		return middle, nil
	}
	ctx, cancel := context.WithTimeout(ctx, hedgeAfter)
	defer cancel()
	for _, claim := range RequestAll[hexutil.Uint64](ctx, n, "eth_getTransactionCount", account, "pending") {
		middle = max(middle, min(uint64(claim), expected))
	}
	return middle, nil
}
