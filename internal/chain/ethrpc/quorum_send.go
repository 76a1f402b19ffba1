package ethrpc

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// tieBreak says which of two numbers in the middle is taken.
type tieBreak int

const (
	lower tieBreak = iota
	higher
	// higherIfClose takes neither if they are far apart and a node is missing, unless the quorum is BestEffort.
	higherIfClose
)

// middle returns the median of a number in which sound nodes differ, so one node of three cannot move it outside the others'.
// A revert counts as the lowest.
func middle(ctx context.Context, q *Quorum, tie tieBreak, read func(context.Context, *seat) (*big.Int, error)) (*big.Int, error) {
	isNumber := func(err error) bool { return err == nil || IsRevert(err) }
	if len(q.seats) == 1 {
		return read(ctx, q.seats[0])
	}
	return onceJoined(ctx, q, func() (_ *big.Int, mayJoin bool, _ error) {
		ballot := ballotOf((*big.Int).String)
		replies := poll[*big.Int]{ask: read, wait: func(replies []reply[*big.Int]) time.Duration {
			switch numbers := those(replies, isNumber); {
			case q.isMost(len(commonest(numbers, ballot))):
				return 0
			case q.isEager && len(numbers) > 0:
				if tie == lower && !q.isMost(len(numbers)) { // A price cannot be unlearned once it is paid.
					return longPatience
				}
				return patience
			case q.isMost(len(numbers)) && areClose(numbers):
				return briefly
			case q.isMost(len(replies)) && len(numbers) > 0 && (!q.isBestEffort || len(numbers) > 1):
				return longPatience
			case q.isBestEffort && len(numbers) > 0:
				return 2 * patience
			}
			return untilAllReply
		}}.run(ctx, q)
		numbers := those(replies, isNumber)
		isDisputed := tie == higherIfClose && len(numbers) < len(q.seats) && len(numbers)%2 == 0 &&
			!q.isMost(len(commonest(numbers, ballot))) && len(those(numbers, isNil)) > 0 && !areClose(numbers)
		if len(numbers) == 0 || !q.isBestEffort && (isDisputed || !q.isMost(len(numbers))) {
			return nil, len(numbers) > 0 && len(those(replies, lacksState)) > 0, undecided(q, replies)
		}
		rank := func(got reply[*big.Int]) *big.Int {
			if got.err != nil {
				return big.NewInt(-1)
			}
			return got.answer
		}
		slices.SortFunc(numbers, func(a, b reply[*big.Int]) int { return rank(a).Cmp(rank(b)) })
		median := numbers[(len(numbers)-1)/2]
		if tie != lower {
			median = numbers[len(numbers)/2]
		}
		if median.err != nil {
			median = commonest(those(numbers, IsRevert), ballot)[0]
		}
		return median.answer, false, median.err
	})
}

// areClose reports whether numbers differ by so little that it hardly matters which is the median. Nonces never do.
func areClose(numbers []reply[*big.Int]) bool {
	const leastGas, parts = 21_000, 16
	first := numbers[0]
	return !slices.ContainsFunc(numbers, func(other reply[*big.Int]) bool {
		return first.err != nil || other.err != nil || first.answer.Cmp(big.NewInt(leastGas)) < 0 ||
			new(big.Int).Sub(first.answer, other.answer).CmpAbs(new(big.Int).Div(first.answer, big.NewInt(parts))) > 0
	})
}

func middleCount(ctx context.Context, q *Quorum, tie tieBreak, read func(context.Context, *seat) (uint64, error)) (uint64, error) {
	number, err := middle(ctx, q, tie, func(ctx context.Context, node *seat) (*big.Int, error) {
		number, err := read(ctx, node)
		return new(big.Int).SetUint64(number), err
	})
	if err != nil {
		return 0, err
	}
	return number.Uint64(), nil
}

// EstimateGas returns the median of the nodes' estimates, since kinds of node search for the limit in different ways.
//
// SECURITY: a pause's highest price is a balance or a fee cap divided by its gas, so one node must not choose that.
func (q *Quorum) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	return middleCount(ctx, q, higherIfClose, func(ctx context.Context, node *seat) (uint64, error) { return node.EstimateGas(ctx, call, at) })
}

// PendingNonce returns the median of the first nonces that neither a block nor a node's mempool has used. The nodes must
// have a method of the same form.
func (q *Quorum) PendingNonce(ctx context.Context, account common.Address) (uint64, error) {
	return middleCount(ctx, q, higher, func(ctx context.Context, node *seat) (uint64, error) {
		pool, ok := node.Client.(interface {
			PendingNonce(context.Context, common.Address) (uint64, error)
		})
		if !ok {
			return 0, errors.ErrUnsupported
		}
		return pool.PendingNonce(ctx, account)
	})
}

// Transaction returns a transaction from a block or a mempool. Mempools differ, and nobody can invent a transaction for a hash,
// so one node is enough to show it. ErrNotFound says only that most do not. The nodes must have a method of the
// same form.
func (q *Quorum) Transaction(ctx context.Context, hash common.Hash) (*types.Transaction, error) {
	replies := poll[*types.Transaction]{ask: func(ctx context.Context, node *seat) (*types.Transaction, error) {
		pool, ok := node.Client.(interface {
			Transaction(context.Context, common.Hash) (*types.Transaction, error)
		})
		if !ok {
			return nil, errors.ErrUnsupported
		}
		return pool.Transaction(ctx, hash)
	}, wait: func(replies []reply[*types.Transaction]) time.Duration {
		switch denials := len(those(replies, isNotFound)); {
		case replies[len(replies)-1].err == nil:
			return 0
		case q.isMost(denials):
			return briefly
		case q.isBestEffort && denials > 0:
			return patience
		}
		return untilAllReply
	}}.run(ctx, q)
	if shown := those(replies, isNil); len(shown) > 0 {
		return shown[0].answer, nil
	}
	if denials := len(those(replies, isNotFound)); q.isMost(denials) || q.isBestEffort && denials > 0 {
		return nil, ErrNotFound
	}
	return nil, undecided(q, replies)
}

// refusedError is a refusal in none of the nodes' words, which teaches the sender no limit.
type refusedError struct{}

func (refusedError) Error() string  { return "no more than half of the nodes took the transaction" }
func (refusedError) ErrorCode() int { return -32000 }

// Send offers a transaction to every node. It returns what more than half of them say. Short of that, one node that takes it
// is enough, unless another refuses and the quorum is not BestEffort. A node that has the transaction already has taken it.
//
// SECURITY: a liar can claim to have taken a bid that the others refuse, or state a fee cap that would make every bid worthless.
func (q *Quorum) Send(ctx context.Context, tx *types.Transaction) error {
	isRefused := func(err error) bool { return isRefusedByPool(err) || isPermanent(err) }
	ballot := func(got reply[struct{}]) string {
		if got.err != nil && !isRefused(got.err) {
			return ""
		}
		return kindOfRefusal(got.err)
	}
	// A node whose quota is spent refuses too, so best effort goes by an acceptance unless most name a fault in the transaction.
	isDecisive := func(same []reply[struct{}]) bool {
		return q.isMost(len(same)) && (!q.isBestEffort || same[0].err == nil || isOverLimit(same[0].err) || isNonceUsed(same[0].err))
	}
	var taken, refusals []reply[struct{}]
	settled := make(chan struct{})
	defer close(settled)
	replies := poll[struct{}]{late: func(got reply[struct{}]) {
		if <-settled; len(taken) > 0 && isOverLimit(got.err) {
			if refusals = append(refusals, got); q.isMost(len(refusals)) {
				q.trust.dispute(taken[0].member, errContradicted)
			}
		}
	}, ask: func(ctx context.Context, node *seat) (none struct{}, _ error) {
		if err := node.Send(ctx, tx); !IsAlreadyKnown(err) {
			return none, err
		}
		return none, nil
	}, wait: func(replies []reply[struct{}]) time.Duration {
		switch same := commonest(replies, ballot); {
		case isDecisive(same):
			return 0
		case q.isHasty() && len(those(replies, isNil)) > 0:
			return aMoment
		case len(same) > 0 && (q.isBestEffort || q.isMost(len(replies))):
			return patience
		}
		return untilAllReply
	}}.run(ctx, q)
	same := commonest(replies, ballot)
	taken, refusals = those(replies, isNil), those(replies, isRefused)
	switch {
	case len(q.seats) == 1:
		return replies[0].err
	case isDecisive(same):
		return same[0].err
	case len(taken) > 0 && q.isMost(len(taken)+len(those(refusals, IsUnderpriced))): // Those have it or another of its nonce.
		return nil
	case len(taken) > 0 && (len(refusals) == 0 || q.isBestEffort && !q.isMost(len(those(refusals, isOverLimit)))):
		return nil
	case len(refusals) > 0 && q.isBestEffort && len(taken) == 0:
		return believe(q, refusals, ballot).err
	case len(refusals) > 0:
		return refusedError{}
	}
	var failures []error
	for _, got := range replies {
		failures = append(failures, got.err)
	}
	return errors.Join(failures...)
}
