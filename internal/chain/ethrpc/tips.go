package ethrpc

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// tipPercentiles cover the cheaper half of a block.
var tipPercentiles = [...]int{10, 20, 30, 40, 50}

// Tips is what the transactions of a block paid its producer for each unit of gas.
type Tips struct {
	// Deciles are the tips at each tenth of the block's gas, from the cheapest tenth up to the median.
	Deciles [len(tipPercentiles)]*big.Int
	// IsUnconfirmed means that these are the word of a minority of the nodes, which the others may yet confirm or correct.
	IsUnconfirmed bool
	// Vouched is a median that one node cannot raise while the others are up. If IsUnconfirmed, it may be that of the block before, or zero.
	Vouched *big.Int
}

// EvenTips returns those of a block in which every transaction paid the same.
func EvenTips(tip *big.Int) Tips {
	tips := Tips{Vouched: tip}
	for i := range tips.Deciles {
		tips.Deciles[i] = tip
	}
	return tips
}

// Median returns the tip in the middle of the block's gas.
func (t Tips) Median() *big.Int { return t.Deciles[len(t.Deciles)-1] }

// Tips implements Client.
func (n *Node) Tips(ctx context.Context, block uint64) (tips Tips, _ error) {
	history, err := Request[struct {
		Reward [1][len(tipPercentiles)]hexutil.Big `json:"reward"`
	}](ctx, n, "eth_feeHistory", hexutil.Uint64(1), hexutil.Uint64(block), tipPercentiles)
	for i := range tips.Deciles {
		tips.Deciles[i] = history.Reward[0][i].ToInt()
	}
	tips.Vouched = tips.Median()
	return tips, err
}

// everyone returns the quorum with a say for the nodes that lack only the head. The prices of any further behind may be stale.
//
// SECURITY: otherwise a node that claims a block first would set the price of gas by itself.
func (q *Quorum) everyone() *Quorum {
	all := *q
	all.countsLaggards = true
	return &all
}

// SuggestTip returns the median of the nodes' suggestions. Of two it is the lower, which can be bumped, where the higher is paid.
func (q *Quorum) SuggestTip(ctx context.Context) (*big.Int, error) {
	var answers atomic.Int32
	tip, err := middle(ctx, q.everyone(), lower, func(ctx context.Context, node *seat) (*big.Int, error) {
		tip, err := node.SuggestTip(ctx)
		if err == nil {
			answers.Add(1)
		}
		return tip, err
	})
	if err == nil {
		q.trust.suggestsAlone.Store(len(q.seats) > 1 && answers.Load() == 1)
	}
	return tip, err
}

// Tips implements Client. It gives up soon, since a caller can do without it. The answer is the nodes' median once most agree
// or all have answered. Until then it is the highest of theirs, and unconfirmed.
func (q *Quorum) Tips(ctx context.Context, block uint64) (Tips, error) {
	ctx, cancel := context.WithTimeout(ctx, slackSeconds*time.Second)
	defer cancel()
	if len(q.seats) == 1 {
		return q.seats[0].Tips(ctx, block)
	}
	ballot := ballotOf(func(tips Tips) string { return fmt.Sprint(tips.Deciles) })
	replies := poll[Tips]{ask: func(ctx context.Context, node *seat) (Tips, error) {
		tips, err := node.Tips(ctx, block)
		if err == nil {
			return tips, nil
		}
		if len(q.seats) > 2 && lacksState(err) { // It can still vouch for the block before.
			if older, failure := node.Tips(ctx, block-1); failure == nil {
				return Tips{Vouched: older.Median()}, err
			}
		}
		return Tips{}, err
	}, wait: func(replies []reply[Tips]) time.Duration {
		switch answers := those(replies, isNil); {
		case q.isMost(len(commonest(answers, ballot))):
			return 0
		case len(answers) > 0:
			return longPatience
		}
		return untilAllReply
	}}.run(ctx, q.everyone())

	answers := those(replies, isNil)
	serving := slices.DeleteFunc(slices.Clone(replies), func(got reply[Tips]) bool { return got.answer.Vouched == nil })
	if len(answers) == 0 || !q.isBestEffort && !q.isMost(len(serving)) {
		return Tips{}, undecided(q, replies)
	}
	q.trust.givesTipsAlone.Store(len(serving) == 1)
	tips := Tips{IsUnconfirmed: len(answers) < len(q.seats) && !q.isMost(len(commonest(answers, ballot))), Vouched: q.vouched(replies)}
	for i := range tips.Deciles {
		var said []*big.Int
		for _, got := range answers {
			said = append(said, got.answer.Deciles[i])
		}
		if tips.Deciles[i] = lowerMedian(said); tips.IsUnconfirmed {
			tips.Deciles[i] = slices.MaxFunc(said, (*big.Int).Cmp)
		}
	}
	return tips, nil
}

// vouched returns the median of what the nodes that are up vouch for. One that is merely slow vouches for nothing.
func (q *Quorum) vouched(replies []reply[Tips]) *big.Int {
	said := make([]*big.Int, len(q.seats))
	for i, node := range q.seats {
		if time.Since(node.silentSince(time.Now())) < longPatience {
			said[i] = new(big.Int)
		}
	}
	for _, got := range replies {
		if !isTimeout(got.err) {
			said[got.member] = got.answer.Vouched
		}
	}
	return lowerMedian(slices.DeleteFunc(said, func(tip *big.Int) bool { return tip == nil }))
}

func lowerMedian(numbers []*big.Int) *big.Int {
	return slices.SortedFunc(slices.Values(numbers), (*big.Int).Cmp)[(len(numbers)-1)/2]
}
