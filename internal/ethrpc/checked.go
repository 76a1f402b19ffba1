package ethrpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// checkFor is how long the other nodes have to reach the block of an answer. It is a little over one of the slowest blocks.
	checkFor = (maxBlockSeconds + 1) * time.Second
	// A node contradicts an answer only if it still does so when asked contradictFor later. It may be about to see a reorg.
	contradictFor, recheckAfter = 2 * time.Second, time.Second
	// hearWithin bounds each of those requests.
	hearWithin = 5 * time.Second
	// tipWithin bounds the wait for a block's median tip, which the caller can do without.
	tipWithin = 3 * time.Second
	// doubtFor is how long a node that the others have contradicted is asked last.
	doubtFor = 10 * time.Minute
)

// Checked is a Client for a caller that must not wait for a vote, and can undo what a false answer has taught it. It answers
// as Nodes does, from one node, and then puts the same question to the others. If they contradict the answer and none
// confirms it, that node is asked last from then on, and Misled says so. The nodes must be watched.
type Checked struct {
	*Nodes

	mu       sync.Mutex
	verdicts int   // so far. One ends the checks that were under way.
	misled   error // until it is collected
	head     Header
	headFrom *node
}

// CrossChecked returns a client that checks each node against the others.
func (n *Nodes) CrossChecked() *Checked { return &Checked{Nodes: n} }

// Misled reports, once, that an answer has been contradicted. The caller should forget all that it has been told.
func (c *Checked) Misled() (reason error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reason, c.misled = c.misled, nil
	return reason
}

// trace records which node answered a request, and how many refused their copies of a transaction.
type trace struct {
	from     *node
	refusals atomic.Int32
}

type traceKey struct{}

func traceOf(ctx context.Context) *trace {
	t, _ := ctx.Value(traceKey{}).(*trace)
	return cmp.Or(t, new(trace))
}

// Head implements Client.
func (c *Checked) Head(ctx context.Context) (Header, error) {
	var t trace
	head, err := c.Nodes.Head(context.WithValue(ctx, traceKey{}, &t))
	c.mu.Lock()
	isNew := t.from != c.headFrom || !sameHeader(head, c.head)
	c.head, c.headFrom = head, t.from
	c.mu.Unlock()
	if err == nil && isNew {
		c.review(ctx, t.from, "block", func(ctx context.Context, other member) (bool, error) {
			if latest, _ := c.standing(other.nodes[0]); sameHeader(head, latest.head) {
				return true, nil
			}
			theirs, err := other.HeaderByHash(ctx, head.Hash)
			return sameHeader(head, theirs), err
		})
	}
	return head, err
}

func sameHeader(a, b Header) bool {
	return a.Number == b.Number && a.Hash == b.Hash && a.Parent == b.Parent && a.Time == b.Time && a.Gas == b.Gas && a.MaxGas == b.MaxGas &&
		cmp.Or(a.BaseFee, common.Big0).Cmp(cmp.Or(b.BaseFee, common.Big0)) == 0
}

// HeaderByHash implements Client.
func (c *Checked) HeaderByHash(ctx context.Context, hash common.Hash) (Header, error) {
	return check(ctx, c, "block", func(ctx context.Context, node Client) (Header, error) { return node.HeaderByHash(ctx, hash) }, sameHeader)
}

// Call implements Client.
func (c *Checked) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	output, err := check(ctx, c, "state", func(ctx context.Context, node Client) ([]byte, error) { return node.Call(ctx, call, at) }, bytes.Equal)
	return bytes.Clone(output), err
}

// Nonce implements Client.
func (c *Checked) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return check(ctx, c, "nonce", func(ctx context.Context, node Client) (uint64, error) { return node.Nonce(ctx, account, at) },
		func(a, b uint64) bool { return a == b })
}

// EstimateGas allows for kinds of node that search for the limit in different ways.
func (c *Checked) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	return check(ctx, c, "estimate", func(ctx context.Context, node Client) (uint64, error) { return node.EstimateGas(ctx, call, at) },
		func(a, b uint64) bool { return max(a, b)-min(a, b) <= min(a, b)/4 })
}

// Receipt takes none from a node in doubt, which would have the last word on each transaction that was never included.
func (c *Checked) Receipt(ctx context.Context, tx common.Hash) (Receipt, error) {
	return check(ctx, c, "receipt", func(ctx context.Context, node Client) (Receipt, error) {
		receipt, err := node.Receipt(ctx, tx)
		if ranked, _, _ := c.ranked(); traceOf(ctx).from != ranked[0] && c.isDoubted(traceOf(ctx).from) {
			return Receipt{}, ErrNotFound
		}
		return receipt, err
	}, func(a, b Receipt) bool { return a == b })
}

// check makes a request, and has its answer reviewed. A revert is an answer.
func check[T any](ctx context.Context, c *Checked, what string, read func(context.Context, Client) (T, error), same func(a, b T) bool) (T, error) {
	var t trace
	answer, err := read(context.WithValue(ctx, traceKey{}, &t), c.Nodes)
	if err == nil || isPermanent(err) {
		c.review(ctx, t.from, what, func(ctx context.Context, other member) (bool, error) {
			theirs, failure := read(ctx, other)
			if failure != nil && !isPermanent(failure) {
				return false, failure
			}
			if err != nil || failure != nil {
				return err != nil && failure != nil && IsRevert(err) == IsRevert(failure) && IsOutOfGas(err) == IsOutOfGas(failure), nil
			}
			return same(answer, theirs), nil
		})
	}
	return answer, err
}

type testimony int

const (
	abstains testimony = iota
	confirms
	contradicts
)

// review asks the other nodes, in the background, whether they agree with what a node has said.
//
// Where it is one node's word against another's, either may be the liar. The verdict then takes checkFor, so that the two
// lead in turns, each for long enough to get some work done.
func (c *Checked) review(ctx context.Context, from *node, what string, agrees func(context.Context, member) (bool, error)) {
	c.inBackground(ctx, from, func(ctx context.Context, height uint64) error {
		others, due := c.othersThan(from), time.Now().Add(checkFor)
		heard, against := make(chan testimony, len(others)), 0
		for _, other := range others {
			go func() { heard <- c.hear(ctx, other, height, due, agrees) }()
		}
		for range others {
			switch <-heard {
			case confirms:
				return nil
			case contradicts:
				against++
			case abstains:
			}
			if 2*against > len(c.nodes) {
				break
			}
		}
		if against == 0 || (2*against <= len(c.nodes) && !pause(ctx, time.Until(due))) {
			return nil
		}
		return fmt.Errorf("%d of the other nodes contradict the %s that %s gave, and none confirms it", against, what, from.name)
	})
}

// hear asks another node once it has reached a height, or is overdue. That it lacks a block means nothing if it lags.
func (c *Checked) hear(ctx context.Context, other member, height uint64, due time.Time, agrees func(context.Context, member) (bool, error)) testimony {
	latest, _ := c.standing(other.nodes[0])
	for latest.head.Number < height && time.Now().Before(due) && pause(ctx, recheckAfter/10) {
		latest, _ = c.standing(other.nodes[0])
	}
	now := uint64(time.Now().Unix())
	isFresh := latest.head.Time <= now+asNewSeconds && latest.head.Time+latest.blockSeconds+asNewSeconds >= now
	if latest.err != nil || (latest.head.Number < height && !isFresh) {
		return abstains
	}
	for began := time.Now(); ; {
		isLast := time.Since(began) >= contradictFor
		asking, cancel := context.WithTimeout(ctx, hearWithin)
		isSame, err := agrees(asking, other)
		cancel()
		switch {
		case isSame && err == nil:
			return confirms
		case isLast && (err == nil || errors.Is(err, ErrNotFound)):
			return contradicts
		case isLast || !pause(ctx, recheckAfter):
			return abstains
		}
	}
}

// inBackground runs a check of a node, which is given the node's height. If it returns an error, the node is doubted.
func (c *Checked) inBackground(ctx context.Context, from *node, judge func(ctx context.Context, height uint64) error) {
	if from == nil || len(c.nodes) == 1 {
		return
	}
	claim, _ := c.standing(from)
	c.mu.Lock()
	before := c.verdicts
	c.mu.Unlock()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // A check outlasts its request, and ends by itself.
	go func() {
		defer cancel()
		reason := judge(ctx, claim.head.Number)
		c.mu.Lock()
		defer c.mu.Unlock()
		if reason != nil && c.verdicts == before {
			c.doubt(from)
			c.verdicts, c.misled, c.headFrom = c.verdicts+1, reason, nil
		}
	}()
}

func (c *Checked) othersThan(one *node) (others []member) {
	for i, other := range c.Members() {
		if c.nodes[i] != one {
			others = append(others, other.(member))
		}
	}
	return others
}

// SuggestTip returns the median of the nodes' suggestions, since sound nodes differ too much to be checked.
func (c *Checked) SuggestTip(ctx context.Context) (*big.Int, error) {
	return c.median(ctx, func(ctx context.Context, node Client) (*big.Int, error) { return node.SuggestTip(ctx) })
}

// MedianTip implements Client. A node that claims a block first must not have the only say, so where there are three, one that
// still lacks the block after a moment answers for the block before.
func (c *Checked) MedianTip(ctx context.Context, block uint64) (*big.Int, error) {
	ctx, cancel := context.WithTimeout(ctx, tipWithin)
	defer cancel()
	due := time.Now().Add(hedgeAfter / 2)
	return c.median(ctx, func(ctx context.Context, node Client) (*big.Int, error) {
		tip, err := node.MedianTip(ctx, block)
		if len(c.nodes) < 3 || !isAnswer(err) {
			return tip, err
		}
		for {
			if latest, _ := c.standing(node.(member).nodes[0]); latest.head.Number >= block {
				return node.MedianTip(ctx, block)
			}
			if time.Now().After(due) || !pause(ctx, hedgeAfter/50) {
				return node.MedianTip(ctx, block-1)
			}
		}
	})
}

// median returns the lower of two prices, because one that is too low is bumped, and one that is too high is paid.
func (c *Checked) median(ctx context.Context, read func(context.Context, Client) (*big.Int, error)) (*big.Int, error) {
	var prices []*big.Int
	var failure error
	askAll(ctx, c.Members(), read, func(got reply[*big.Int]) progress {
		if failure = cmp.Or(failure, got.err); got.err == nil {
			prices = append(prices, got.answer)
			slices.SortFunc(prices, (*big.Int).Cmp)
		}
		switch {
		case len(prices) == 0:
			return notYet
		case 2*len(prices) > len(c.nodes) && prices[0].Cmp(prices[len(prices)-1]) == 0:
			return done
		}
		return enough
	})
	if len(prices) == 0 {
		return nil, failure
	}
	return prices[(len(prices)-1)/2], nil
}

// Send puts a refusal to a vote, because the sender would learn a limit from it. An acceptance is checked afterwards.
func (c *Checked) Send(ctx context.Context, tx *types.Transaction) error {
	var t trace
	err := c.Nodes.Send(context.WithValue(ctx, traceKey{}, &t), tx)
	switch isAccepted := err == nil || IsAlreadyKnown(err); {
	case len(c.nodes) == 1 || (!isAccepted && !isAnswer(err)):
		return err
	case !isAccepted || c.isDoubted(t.from):
		return c.sendToAll(ctx, tx, err)
	}
	c.inBackground(ctx, t.from, func(ctx context.Context, _ uint64) error {
		if pause(ctx, checkFor); 2*int(t.refusals.Load()) <= len(c.nodes) {
			return nil
		}
		for _, other := range c.othersThan(t.from) { // Its limits may only be higher than theirs.
			if _, err := other.Receipt(ctx, tx.Hash()); err == nil {
				return nil
			}
		}
		return fmt.Errorf("%s accepted a transaction that the other nodes refuse, and that has not been included", t.from.name)
	})
	return err
}

// sendToAll returns the answer of most nodes. Failing that, it believes an acceptance unless the node is in doubt.
func (c *Checked) sendToAll(ctx context.Context, tx *types.Transaction, outcome error) error {
	votes, isAccepted := map[string]int{}, false
	askAll(ctx, c.Members(), func(ctx context.Context, node Client) (bool, error) { return true, node.Send(ctx, tx) }, func(got reply[bool]) progress {
		if IsAlreadyKnown(got.err) {
			got.err = nil
		}
		if got.err != nil && !isAnswer(got.err) {
			return enough
		}
		kind := kindOfRefusal(got.err)
		if votes[kind]++; 2*votes[kind] > len(c.nodes) && (got.err == nil || isOverLimit(got.err)) {
			outcome = got.err
			return done
		}
		if !isAccepted && !c.isDoubted(c.nodes[got.member]) && (got.err == nil || isOverLimit(got.err)) {
			outcome, isAccepted = got.err, got.err == nil
		}
		return enough
	})
	return outcome
}
