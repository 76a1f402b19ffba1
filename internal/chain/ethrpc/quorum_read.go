package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// question is a request whose answer more than half of the nodes must give.
type question[T any] struct {
	ask func(context.Context, *seat) (T, error)
	key func(T) string
	// lacks reports whether an error may only mean that the node has yet to receive a block.
	lacks func(error) bool
	// isOfLogs marks an answer that may be long, and that its reader checks.
	isOfLogs bool
	isAtHash bool // See poll.
}

// disagreement says what it means if two nodes answer differently.
func (asked question[T]) disagreement() error {
	if asked.isAtHash {
		return errContradicted
	}
	return errBranches
}

func decide[T any](ctx context.Context, q *Quorum, asked question[T]) (T, error) {
	if len(q.seats) == 1 {
		return asked.ask(ctx, q.seats[0])
	}
	limit := patience
	if q.isHasty() {
		limit = aMoment
	} else if asked.isOfLogs {
		limit = longPatience
	}
	isServed := func(err error) bool { return isVote(err) && !asked.lacks(err) }
	var awaited sync.Once
	return onceJoined(ctx, q, func() (none T, mayJoin bool, _ error) {
		ctx, end := context.WithCancel(ctx)
		defer end()
		var believed *reply[T]
		settled := make(chan struct{})
		defer close(settled)
		ballot := ballotOf(asked.key)
		check := func(other reply[T]) {
			if believed == nil || asked.isOfLogs || !isServed(other.err) || isNotFound(other.err) || IsRevert(other.err) && IsRevert(believed.err) {
				return
			}
			if ballot := ballotOf(asked.key); ballot(other) != ballot(*believed) { // Late replies are checked concurrently.
				q.trust.dispute(believed.member, asked.disagreement())
			}
		}
		late := func(got reply[T]) { <-settled; check(got) }
		wait := orUntilJoined(ctx, q, waitForVotes(q, ballot, limit), &awaited, end)
		replies, areFresh := asked.count(ctx, q, poll[T]{ask: asked.ask, wait: wait, late: late, isAtHash: asked.isAtHash})
		if areFresh {
			ballot = ballotOf(asked.key) // It remembers each node's first answer.
		}
		same, reverts, served := commonest(replies, ballot), those(replies, IsRevert), those(replies, isServed)
		mayJoin = len(served) > 0 && len(those(replies, asked.lacks)) > 0
		if len(served) > 0 {
			q.quickest.Store(q.seats[served[0].member])
		}
		switch denials := those(replies, isNotFound); {
		case q.isMost(len(same)) && (isServed(same[0].err) || len(served) == 0):
			return same[0].answer, false, same[0].err
		case q.isMost(len(reverts)): // Kinds of node give the reason in different ways.
			return none, false, commonest(reverts, ballot)[0].err
		case q.isBestEffort && len(served) > 0:
			if found := those(served, func(err error) bool { return !isNotFound(err) }); len(found) > 0 {
				served = found
			}
			if believed = new(believe(q, served, ballot)); !isNotFound(believed.err) {
				for _, other := range served {
					check(other)
				}
			} else {
				defer func() { believed = nil }()
			}
			return believed.answer, mayJoin && len(commonest(served, ballot)) < len(served), believed.err
		case q.isMost(len(denials)), q.isBestEffort && len(denials) > 0:
			return none, mayJoin, denials[0].err
		}
		if len(served) > 0 {
			q.splitAt.Store(new(time.Now()))
		}
		return none, mayJoin, undecided(q, replies)
	})
}

// onceJoined repeats a poll for as long as a node that may be about to receive its block could settle it.
func onceJoined[T any](ctx context.Context, q *Quorum, attempt func() (_ T, mayJoin bool, _ error)) (T, error) {
	for began, delay := time.Now(), 10*time.Millisecond; ; delay = min(2*delay, askEvery) {
		isLast := len(q.dialled) == 0 || time.Since(began) >= slackSeconds*time.Second // One attempt can outlast that, if a node hangs.
		answer, mayJoin, err := attempt()
		if mayJoin {
			q.splitAt.Store(new(time.Now()))
		}
		if !mayJoin || isLast || !pause(ctx, delay) {
			return answer, err
		}
	}
}

// lacksState is question.lacks for a read at a block's hash. Each kind of node has its own words for an unknown block.
func lacksState(err error) bool { return isMoved(err) || isAnswer(err) && !IsRevert(err) }

func isMoved(err error) bool { return ReasonOf(err) == Moved }

// onBranchOf has a node's answer count only if the node has reached the block of At before the read, and holds it afterwards.
func onBranchOf[T any](q *Quorum, read func(context.Context, *seat) (T, error)) func(context.Context, *seat) (T, error) {
	if q.pinned == nil {
		return read
	}
	read = orMoved(q, read)
	return func(ctx context.Context, node *seat) (none T, _ error) {
		if _, isKnown := node.heads.Peek(q.pinned.Hash); !isKnown || node.height.Load() < q.pinned.Number {
			if err := holds(ctx, node, q.pinned.Header); err != nil {
				return none, err
			}
		}
		answer, err := read(ctx, node)
		if isVote(err) {
			if err := holds(ctx, node, q.pinned.Header); err != nil {
				return none, err
			}
		}
		return answer, err
	}
}

// orMoved turns a node's refusal into Moved if the node does not hold the block of At. After a reorg, each kind of node has its
// own words for a range beyond its head, or for a block that it has forgotten.
func orMoved[T any](q *Quorum, read func(context.Context, *seat) (T, error)) func(context.Context, *seat) (T, error) {
	return func(ctx context.Context, node *seat) (T, error) {
		answer, err := read(ctx, node)
		if q.pinned != nil && isAnswer(err) && !isVote(err) {
			if moved := holds(ctx, node, q.pinned.Header); isMoved(moved) {
				return answer, moved
			}
		}
		return answer, err
	}
}

// holds returns nil if a block is on the node's branch.
func holds(ctx context.Context, node Client, block Header) error {
	found, err := node.HeaderByNumber(ctx, block.Number)
	if isNotFound(err) || err == nil && found.Hash != block.Hash {
		return cannotTell(Moved, "block %d is not on the nodes' branch any more", block.Number)
	}
	return err
}

func atHash[T any](ctx context.Context, q *Quorum, key func(T) string, read func(context.Context, *seat) (T, error)) (T, error) {
	return decide(ctx, q, question[T]{ask: orMoved(q, read), key: key, lacks: lacksState, isAtHash: true})
}

func byNumber[T any](ctx context.Context, q *Quorum, key func(T) string, read func(context.Context, *seat) (T, error)) (T, error) {
	return decide(ctx, q, question[T]{ask: onBranchOf(q, read), key: key, lacks: isMoved})
}

// HeaderByHash implements Client.
func (q *Quorum) HeaderByHash(ctx context.Context, hash common.Hash) (Header, error) {
	return atHash(ctx, q, headerText, func(ctx context.Context, node *seat) (Header, error) { return node.HeaderByHash(ctx, hash) })
}

// HeaderByNumber implements Client.
func (q *Quorum) HeaderByNumber(ctx context.Context, number uint64) (Header, error) {
	switch {
	case q.pinned != nil && number > q.pinned.Number:
		return Header{}, ErrNotFound
	case q.pinned != nil && number == q.pinned.Number:
		return q.pinned.Header, nil
	}
	return byNumber(ctx, q, headerText, func(ctx context.Context, node *seat) (Header, error) {
		header, err := node.HeaderByNumber(ctx, number)
		if err != nil {
			return header, err
		}
		return header, q.link(ctx, node, number, header.Hash)
	})
}

// Call implements Client.
func (q *Quorum) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return atHash(ctx, q, bytesText, func(ctx context.Context, node *seat) ([]byte, error) { return node.Call(ctx, call, at) })
}

// Nonce implements Client.
func (q *Quorum) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return atHash(ctx, q, textOf, func(ctx context.Context, node *seat) (uint64, error) { return node.Nonce(ctx, account, at) })
}

// Balance implements Client.
func (q *Quorum) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return atHash(ctx, q, textOf, func(ctx context.Context, node *seat) (*big.Int, error) { return node.Balance(ctx, account, at) })
}

// Code returns an account's code, which is empty unless it is a contract. The nodes must have a method of the same form.
func (q *Quorum) Code(ctx context.Context, account common.Address, at common.Hash) ([]byte, error) {
	return atHash(ctx, q, bytesText, func(ctx context.Context, node *seat) ([]byte, error) {
		coder, ok := node.Client.(interface {
			Code(context.Context, common.Address, common.Hash) ([]byte, error)
		})
		if !ok {
			return nil, errors.ErrUnsupported
		}
		return coder.Code(ctx, account, at)
	})
}

// Logs implements Client. From several nodes, the logs lack BlockTimestamp, which only some kinds of node give.
func (q *Quorum) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	read := func(ctx context.Context, node *seat) ([]types.Log, error) {
		logs, err := node.Logs(ctx, query)
		if q.pinned != nil && query.BlockHash == nil {
			logs = slices.DeleteFunc(slices.Clone(logs), func(log types.Log) bool { return log.BlockNumber > q.pinned.Number })
			if err == nil && len(logs) > 0 { // One reply is of one branch.
				err = q.link(ctx, node, logs[len(logs)-1].BlockNumber, logs[len(logs)-1].BlockHash)
			}
		}
		return q.comparable(logs), err
	}
	if query.BlockHash != nil {
		return decide(ctx, q, question[[]types.Log]{ask: orMoved(q, read), key: digestOf, lacks: lacksLogs, isOfLogs: true})
	}
	read = onBranchOf(q, read)
	if logs, isServed := q.fromQuickest(ctx, query.ToBlock.Uint64(), read); isServed {
		return logs, nil
	}
	return decide(ctx, q, question[[]types.Log]{ask: read, key: digestOf, lacks: isMoved, isOfLogs: true})
}

func lacksLogs(err error) bool { return lacksState(err) && !IsTooLarge(err) }

func (q *Quorum) comparable(logs []types.Log) []types.Log {
	if len(q.seats) == 1 {
		return logs
	}
	return Comparable(logs)
}

// Receipt implements Client. ErrNotFound says only that most nodes show none. Through At, they hold that block.
func (q *Quorum) Receipt(ctx context.Context, tx common.Hash) (Receipt, error) {
	return byNumber(ctx, q, textOf, func(ctx context.Context, node *seat) (Receipt, error) {
		receipt, err := node.Receipt(ctx, tx)
		if err != nil || q.pinned == nil {
			return receipt, err
		}
		if receipt.Block > q.pinned.Number {
			return Receipt{}, ErrNotFound
		}
		// A node may keep the receipt of a block that it has replaced.
		if err = holds(ctx, node, Header{Number: receipt.Block, Hash: receipt.BlockHash}); isMoved(err) {
			return Receipt{}, ErrNotFound
		} else if err != nil {
			return receipt, err
		}
		return receipt, q.link(ctx, node, receipt.Block, receipt.BlockHash)
	})
}

// Ask makes any JSON-RPC call of dialled nodes, and returns the result that more than half give. A result of null is ErrNotFound.
// T should hold only the fields that are needed, and tidy, unless it is nil, removes whatever else may differ between nodes.
// Through At, only nodes that hold that block count, but the result may be from a later one.
func Ask[T any](ctx context.Context, nodes Nodes, tidy func(*T), method string, args ...any) (T, error) {
	return byNumber(ctx, nodes.quorum(), textOf, func(ctx context.Context, node *seat) (none T, _ error) {
		dialled, ok := node.Client.(*Node)
		if !ok {
			return none, fmt.Errorf("%s: %w", method, errors.ErrUnsupported)
		}
		answer, err := Request[T](ctx, dialled, method, args...)
		if err == nil && tidy != nil {
			tidy(&answer)
		}
		return answer, err
	})
}
