package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// joinWithin is how long a vote that is undecided waits for a node that lacks its block.
const joinWithin = 3 * time.Second

// Agreed returns a view of the newest block that more than half of the listed nodes give, or else a *CannotTellError. All
// that is read through it is what more than half of them say, so a minority can neither change an answer nor prevent one.
//
// If the block is only too old or too new, the view is returned with the error. It is good for what is final.
func Agreed(ctx context.Context, ledger Client, fresh Freshness) (*View, error) {
	members := membersOf(ledger)
	if len(members) == 1 {
		head, err := members[0].Head(ctx)
		if err != nil {
			return nil, tooFew(0, 1, []reply[Header]{{err: err}})
		}
		return &View{Client: ledger, Block: head, members: members, shared: reply[Header]{answer: head}}, fresh.Check(head)
	}
	var block Header
	var err error
	var highest uint64
	for _, onceMostHave := range []progress{enough, notYet} { // A slow node is waited for if the others show nothing current.
		var replies []reply[Header]
		askAll(ctx, members, func(ctx context.Context, node Client) (Header, error) { return node.Head(ctx) },
			func(got reply[Header]) progress {
				replies, highest = append(replies, got), max(highest, got.answer.Number)
				switch heads := answersOf(replies); {
				case got.err == nil && 2*countOf(heads, got.answer, headerKey) > len(members):
					return done
				case 2*len(heads) > len(members):
					return onceMostHave
				}
				return notYet
			})
		found, failure := sharedBlock(ctx, members, replies)
		if failure == nil {
			block, err = found, fresh.Check(found)
		} else if block.Hash == (common.Hash{}) {
			err = failure
		}
		if err == nil || len(replies) == len(members) || 2*countOf(answersOf(replies), found, headerKey) > len(members) {
			break
		}
	}
	if block.Hash == (common.Hash{}) {
		return nil, err
	}
	view := votedAt(ledger, members, block)
	view.IsOutrun = highest > block.Number
	return view, err
}

func votedAt(ledger Client, members []Client, block Header) *View {
	return &View{
		Client: voters{ledger, members}, Block: block, members: members, shared: reply[Header]{answer: block},
		holders: make([]atomic.Bool, len(members)),
	}
}

// MayHaveLiar reports whether a node can lie while more than half tell the truth. Of one or two, each must be trusted.
func MayHaveLiar(ledger Client) bool { return len(membersOf(ledger)) > 2 }

func membersOf(ledger Client) []Client {
	if group, ok := ledger.(Group); ok {
		return group.Members()
	}
	return []Client{ledger}
}

// sharedBlock returns the newest of the heads that more than half of the nodes have.
func sharedBlock(ctx context.Context, members []Client, replies []reply[Header]) (Header, error) {
	heads := answersOf(replies)
	if 2*len(heads) <= len(members) {
		return Header{}, tooFew(len(heads), len(members), replies)
	}
	slices.SortFunc(heads, func(a, b Header) int { return cmp.Compare(b.Number, a.Number) })
	for i := len(members) / 2; i < len(heads); i++ {
		for _, head := range heads {
			if head.Number == heads[i].Number && 2*countOf(heads, head, headerKey) > len(members) {
				return head, nil
			}
		}
		patience := callTimeout
		if heads[i].Number > heads[len(heads)-1].Number { // A node can claim the height and then hang, and a lower one may do.
			patience = 2 * hedgeAfter
		}
		asking, cancel := context.WithTimeout(ctx, patience)
		block, err := vote(asking, members, headerKey, func(ctx context.Context, index int) (Header, error) {
			return members[index].HeaderByNumber(ctx, heads[i].Number)
		})
		if cancel(); err == nil {
			return block, nil
		}
	}
	return Header{}, cannotTell(Split, "the nodes are on different branches, and none has more than half of them to itself")
}

// At returns a view that Agreed made, taken back to one of its blocks. A reorg of later ones does not disturb it.
func (v *View) At(block Header) *View {
	if most, ok := v.Client.(voters); ok {
		return votedAt(most.Client, v.members, block)
	}
	return &View{Client: v.Client, Block: block, members: v.members, shared: reply[Header]{answer: block}}
}

// isVoted reports whether Agreed made the view, of several nodes.
func (v *View) isVoted() bool { return v.holders != nil }

// voteOnBranch is vote among the nodes that hold the view's block, before the read and after it.
func voteOnBranch[T any](ctx context.Context, v *View, key func(T) string, read func(context.Context, Client) (T, error)) (T, error) {
	return vote(ctx, v.members, key, func(ctx context.Context, index int) (answer T, err error) {
		node, missing := v.members[index], error(nil)
		if !v.holders[index].Load() {
			missing = untilFound(ctx, func() error { return holds(ctx, node, v.Block) })
		}
		if missing == nil {
			if answer, err = read(ctx, node); err != nil && !errors.Is(err, ErrNotFound) {
				return answer, err
			}
			missing = holds(ctx, node, v.Block)
		}
		if v.holders[index].Store(missing == nil); errors.Is(missing, ErrNotFound) || errors.Is(missing, errOtherBranch) {
			missing = cannotTell(Moved, "block %d, which was the newest, is no longer on the nodes' branch", v.Block.Number)
		}
		return answer, cmp.Or(missing, err)
	})
}

// untilFound repeats a request for a block that may be about to arrive.
func untilFound(ctx context.Context, request func() error) error {
	for deadline := time.Now().Add(joinWithin); ; {
		if err := request(); !errors.Is(err, ErrNotFound) || time.Now().After(deadline) || !pause(ctx, catchUpFor/10) {
			return err
		}
	}
}

// onceItHas makes a read at a block, and again if it failed on a node that has since received that block.
func onceItHas[T any](ctx context.Context, node Client, at common.Hash, read func() (T, error)) (T, error) {
	answer, err := read()
	if err == nil || IsRevert(err) || !isAnswer(err) {
		return answer, err
	}
	missing := untilFound(ctx, func() error { _, err := node.HeaderByHash(ctx, at); return err })
	if errors.Is(missing, ErrNotFound) {
		return answer, cannotTell(Moved, "a node lacks block %s", at)
	}
	return read()
}

// votedTag returns the newest block that has the tag on more than half of the nodes.
func (v *View) votedTag(ctx context.Context, tag string) (Header, error) {
	tagged, err := tagOnBranch(ctx, v.members, tag, v.Block, v.linkTag)
	if err != nil {
		return Header{}, err
	}
	return v.HeaderByNumber(ctx, min(tagged.Number, v.Block.Number))
}

// tagOnBranch returns the newest block that a tag has reached on more than half of the nodes, of which only the number is voted on.
//
// SECURITY: a node's tag counts only if it holds the given block afterwards, and passes the check. The tag of another branch makes nothing final on this one.
func tagOnBranch(ctx context.Context, members []Client, tag string, on Header, check tagCheck) (Header, error) {
	read := func(ctx context.Context, index int) (Header, error) {
		node := members[index]
		tagged, err := node.HeaderByTag(ctx, tag)
		if err != nil {
			return tagged, err
		}
		if err = holds(ctx, node, on); errors.Is(err, ErrNotFound) && len(members) > 1 {
			err = untilFound(ctx, func() error { return holds(ctx, node, on) })
		}
		if err == nil {
			err = check(ctx, index, node, tagged)
		}
		if errors.Is(err, ErrNotFound) || errors.Is(err, errOtherBranch) {
			err = cannotTell(Moved, "block %d is no longer on the nodes' branch", on.Number)
		}
		return tagged, err
	}
	var replies []reply[Header]
	var moved error
	askEach(ctx, members, read, func(got reply[Header]) progress {
		if replies = append(replies, got); errors.Is(got.err, ErrCannotTell) {
			moved = got.err
		}
		switch tagged := answersOf(replies); {
		case got.err == nil && 2*countOf(tagged, got.answer, headerKey) > len(members), 2*(len(replies)-len(tagged)) >= len(members):
			return done
		case 2*len(tagged) > len(members):
			return enough
		}
		return notYet
	})
	tagged := answersOf(replies)
	if 2*len(tagged) <= len(members) {
		return Header{}, cmp.Or(moved, tooFew(len(tagged), len(members), replies))
	}
	slices.SortFunc(tagged, func(a, b Header) int { return cmp.Compare(b.Number, a.Number) })
	return tagged[len(members)/2], nil
}

// votedReceipt is View.Receipt.
func (v *View) votedReceipt(ctx context.Context, tx common.Hash) (Receipt, error) {
	receipt, err := voteOnBranch(ctx, v, textOf, func(ctx context.Context, node Client) (Receipt, error) {
		receipt, err := node.Receipt(ctx, tx)
		switch {
		case err != nil:
			return Receipt{}, err
		case receipt.Block > v.Block.Number:
			return Receipt{}, ErrNotFound
		}
		if err = holds(ctx, node, Header{Number: receipt.Block, Hash: receipt.BlockHash}); errors.Is(err, errOtherBranch) {
			return Receipt{}, ErrNotFound
		} else if err != nil {
			return Receipt{}, cannotTell(Moved, "block %d could not be read: %v", receipt.Block, err)
		}
		return receipt, nil
	})
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrCannotTell) {
		err = fmt.Errorf("%w: %w", ErrCannotTell, err)
	}
	return receipt, err
}

// votedTransaction is View.HasTransaction. Mempools differ, so one node is enough if it shows the signed transaction, which
// it cannot invent. Any other claim counts only if most nodes make it.
func (v *View) votedTransaction(ctx context.Context, tx common.Hash) (bool, error) {
	var claims atomic.Int64
	_, err := lookUp(ctx, v, &tx, func(ctx context.Context, node Client) (bool, error) {
		one, ok := node.(member)
		if !ok {
			return false, errors.New("the node has no mempool to search")
		}
		text, err := Request[json.RawMessage](ctx, one.Nodes, "eth_getTransactionByHash", tx)
		if err != nil {
			return false, err
		}
		var shown types.Transaction
		if shown.UnmarshalJSON(text) == nil && shown.Hash() == tx && shown.ChainId().Uint64() == one.nodes[0].chainID {
			return true, nil
		}
		if holds(ctx, node, v.Block) != nil { // It would be asked again, and must not be counted twice.
			return false, errors.New("a node that is behind shows a transaction which cannot be checked")
		}
		if 2*claims.Add(1) > int64(len(v.members)) {
			return true, nil
		}
		return false, errors.New("a node shows a transaction which cannot be checked")
	})
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// RequestOf is Request for a view. If that is voted, more than half of its nodes must give the answer, once tidy has removed
// what may differ between them.
func RequestOf[T any](ctx context.Context, v *View, tidy func(*T), method string, args ...any) (T, error) {
	request := func(ctx context.Context, node Client) (answer T, err error) {
		one, ok := node.(member)
		if !ok {
			return answer, fmt.Errorf("the node has no %s", method)
		}
		if answer, err = Request[T](ctx, one.Nodes, method, args...); tidy != nil {
			tidy(&answer)
		}
		return answer, err
	}
	if v.isVoted() {
		return voteOnBranch(ctx, v, textOf, request)
	}
	return request(ctx, v.members[v.Leader])
}

// Comparable copies logs without the one field that only some kinds of node give.
func Comparable(logs []types.Log) []types.Log {
	logs = append([]types.Log{}, logs...)
	for i := range logs {
		logs[i].BlockTimestamp = 0
	}
	return logs
}

// voters reads the state at a block from more than half of the nodes.
type voters struct {
	Client
	members []Client
}

func voteAt[T any](ctx context.Context, v voters, at common.Hash, key func(T) string, read func(context.Context, Client) (T, error)) (T, error) {
	return vote(ctx, v.members, key, func(ctx context.Context, index int) (T, error) {
		return onceItHas(ctx, v.members[index], at, func() (T, error) { return read(ctx, v.members[index]) })
	})
}

func (v voters) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return voteAt(ctx, v, at, func(result []byte) string { return string(result) },
		func(ctx context.Context, node Client) ([]byte, error) { return node.Call(ctx, call, at) })
}

func (v voters) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return voteAt(ctx, v, at, textOf, func(ctx context.Context, node Client) (*big.Int, error) { return node.Balance(ctx, account, at) })
}

func (v voters) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return voteAt(ctx, v, at, textOf, func(ctx context.Context, node Client) (uint64, error) { return node.Nonce(ctx, account, at) })
}

func (v voters) HeaderByHash(ctx context.Context, hash common.Hash) (Header, error) {
	return voteAt(ctx, v, hash, headerKey, func(ctx context.Context, node Client) (Header, error) { return node.HeaderByHash(ctx, hash) })
}

// Code returns an account's code at the view's block, which is empty unless it is a contract.
func (v *View) Code(ctx context.Context, account common.Address) ([]byte, error) {
	return RequestOf[hexutil.Bytes](ctx, v, nil, "eth_getCode", account, atBlock(v.Block.Hash))
}

// vote returns the answer of more than half of the nodes. A revert and ErrNotFound are answers, so no other error is either.
func vote[T any](ctx context.Context, members []Client, key func(T) string, read func(ctx context.Context, index int) (T, error)) (answer T, err error) {
	const reverted = "reverted"
	votes, failures, wordings := map[string]int{}, 0, map[string]int{}
	var failure, revert error
	err = cannotTell(Moved, "no more than half of the nodes gave the same answer")
	askEach(ctx, members, read, func(got reply[T]) progress {
		var choice string
		switch {
		case got.err == nil:
			choice = "=" + key(got.answer)
		case errors.Is(got.err, ErrNotFound):
			choice = "not found"
		case IsRevert(got.err):
			choice = reverted
			if wordings[revertData(got.err)]++; revert == nil || wordings[revertData(got.err)] > wordings[revertData(revert)] {
				revert = got.err
			}
		default:
			if failure == nil || errors.Is(got.err, ErrCannotTell) || isAnswer(got.err) && !errors.Is(failure, ErrCannotTell) {
				failure = got.err
			}
			if failures++; 2*failures >= len(members) {
				err = failure
				return done
			}
		}
		if choice != "" {
			votes[choice]++
		}
		switch {
		case 2*votes[reverted] > len(members):
			if err = revert; 2*wordings[revertData(revert)] > len(members) {
				return done
			}
			return enough // Kinds of node give the reason in different ways.
		case 2*votes[choice] > len(members):
			answer, err = got.answer, got.err
			return done
		}
		return notYet
	})
	return answer, err
}

func headerKey(h Header) string { return fmt.Sprint(h.Number, h.Hash, h.Parent, h.Time, h.BaseFee) }

func textOf[T any](value T) string {
	text, _ := json.Marshal(value)
	return string(text)
}

func answersOf[T any](replies []reply[T]) (answers []T) {
	for _, got := range replies {
		if got.err == nil {
			answers = append(answers, got.answer)
		}
	}
	return answers
}

func countOf[T any](all []T, one T, key func(T) string) (count int) {
	for _, each := range all {
		if key(each) == key(one) {
			count++
		}
	}
	return count
}
