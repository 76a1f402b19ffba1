package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Voted is a view whose calls, logs and tags are those of more than half of the listed nodes, so no one node can invent them.
type Voted struct{ *View }

// Voted returns the view's block if more than half of the nodes soon have it, and otherwise the newest that they do have.
// It returns nil for a view of one node.
func (v *View) Voted(ctx context.Context) *Voted {
	if len(v.members) <= 1 {
		return nil
	}
	if v.shared.answer.Hash == v.Block.Hash {
		return &Voted{v}
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpFor)
	defer cancel()
	if _, err := vote(ctx, v, func(ctx context.Context, node Client) (bool, error) {
		for {
			if err := holds(ctx, node, v.Block); err == nil || !pause(ctx, catchUpFor/20) {
				return true, err
			}
		}
	}); err != nil {
		return &Voted{v.Shared()}
	}
	return &Voted{v}
}

// Call implements Client.
func (v *Voted) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return vote(ctx, v.View, func(ctx context.Context, node Client) ([]byte, error) { return node.Call(ctx, call, at) })
}

// Logs implements Client.
func (v *Voted) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return vote(ctx, v.View, func(ctx context.Context, node Client) ([]types.Log, error) {
		if err := holds(ctx, node, v.Block); err != nil {
			return nil, cannotTell(Moved, "a node does not show block %d (%v)", v.Block.Number, err)
		}
		logs, err := node.Logs(ctx, query)
		return Comparable(logs), err
	})
}

// HeaderByTag returns the newest block that has the tag on more than half of the nodes.
func (v *Voted) HeaderByTag(ctx context.Context, tag string) (Header, error) {
	var numbers []uint64
	var failure error
	askAll(ctx, v.members, func(ctx context.Context, node Client) (Header, error) { return node.HeaderByTag(ctx, tag) },
		func(got reply[Header]) progress {
			if failure = cmp.Or(failure, got.err); got.err == nil {
				numbers = append(numbers, got.answer.Number)
			}
			if 2*len(numbers) > len(v.members) {
				return enough
			}
			return notYet
		})
	if 2*len(numbers) <= len(v.members) {
		return Header{}, failure
	}
	slices.Sort(numbers)
	number := min(numbers[len(numbers)-1-len(v.members)/2], v.Block.Number)
	return vote(ctx, v.View, func(ctx context.Context, node Client) (Header, error) { return node.HeaderByNumber(ctx, number) })
}

// RequestVoted is Request for an answer that more than half of the nodes give, once tidy has removed what may differ.
func RequestVoted[T any](ctx context.Context, v *Voted, tidy func(*T), method string, args ...any) (T, error) {
	return vote(ctx, v.View, func(ctx context.Context, node Client) (answer T, err error) {
		one, ok := node.(member)
		if !ok {
			return answer, fmt.Errorf("the node has no %s", method)
		}
		answer, err = Request[T](ctx, one.Nodes, method, args...)
		tidy(&answer)
		return answer, err
	})
}

// Comparable copies logs without the one field that only some kinds of node give.
func Comparable(logs []types.Log) []types.Log {
	logs = append([]types.Log{}, logs...)
	for i := range logs {
		logs[i].BlockTimestamp = 0
	}
	return logs
}

// vote returns the answer of more than half of the nodes. It returns a node's own error only if that many fail.
func vote[T any](ctx context.Context, v *View, read func(context.Context, Client) (T, error)) (answer T, err error) {
	votes, failures := map[string]int{}, 0
	var failure error
	err = cannotTell(Moved, "no more than half of the nodes gave the same answer as of block %d", v.Block.Number)
	askAll(ctx, v.members, read, func(got reply[T]) progress {
		if got.err != nil {
			if failure == nil || isAnswer(got.err) {
				failure = got.err
			}
			if failures++; 2*failures > len(v.members) {
				err = failure
				return done
			}
			return notYet
		}
		text, _ := json.Marshal(got.answer)
		if votes[string(text)]++; 2*votes[string(text)] > len(v.members) {
			answer, err = got.answer, nil
			return done
		}
		return notYet
	})
	return answer, err
}
