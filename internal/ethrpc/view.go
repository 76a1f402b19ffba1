package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// idleAbove is the MaxAge above which a ledger is taken to make blocks only for transactions.
const idleAbove = 5 * time.Minute

// catchUpFor is how long a node is given to receive a block that another already has.
const catchUpFor = time.Second

// Freshness says which blocks can be a ledger's newest. A ledger that is idle looks the same as nodes that are cut off,
// so on one that makes no empty blocks MaxAge must be longer than its longest idle time.
type Freshness struct {
	MaxAge   time.Duration
	MaxAhead time.Duration    // how far in the future a block may be stamped
	Now      func() time.Time // time.Now if nil
	// Nudge, if set, tries to have a ledger that idles make a block.
	Nudge func(context.Context)
}

// MayIdle reports whether the ledger is said to make no empty blocks. No wait can then show that its nodes are current.
func (f Freshness) MayIdle() bool { return f.MaxAge > idleAbove }

func (f Freshness) now() time.Time {
	if f.Now != nil {
		return f.Now()
	}
	return time.Now()
}

// Check returns a *CannotTellError if a head is too old, or from the future.
func (f Freshness) Check(head Header) error {
	const latest = 1 << 40 // Later times overflow.
	age := f.now().Sub(time.Unix(int64(min(head.Time, latest)), 0))
	if limit := cmp.Or(f.MaxAge, DefaultMaxAge); age > limit {
		return cannotTell(Stale, "the newest block, %d, is %s old, and the limit is %s: the node may be cut off, the ledger idle, or this clock wrong",
			head.Number, age.Round(time.Second), limit)
	}
	if age < -cmp.Or(f.MaxAhead, DefaultMaxAhead) {
		return cannotTell(Future, "block %d is stamped %s in the future: the node or this clock is wrong", head.Number, age.Abs().Round(time.Second))
	}
	return nil
}

// Group is a Client of several nodes. Any other Client counts as one node.
type Group interface {
	Client
	// Members returns a client for each listed node, which asks that node every time.
	Members() []Client
}

// View is a ledger as of a block that was shown to be its newest. Every verdict, absence, balance and status must rest
// on one. As a Client it stands still at that block, and what it reads by number comes from that block's branch.
type View struct {
	Client
	Block Header
	// Leader is the listed node that gave Block.
	Leader int
	// IsOutrun means that Agreed has passed over a later block, which too few nodes have.
	IsOutrun bool
	// Ignored has, by listed node, the fresh heads after Block that Current did not take.
	Ignored map[int]Header

	members []Client
	first   atomic.Int64 // the member to ask first
	shared  reply[Header]
	holders []atomic.Bool // nil unless reads are voted on: the members that held Block when last asked
	linked  sync.Map      // the blocks that Link has passed
}

// Unchecked returns the view at a block that nothing shows to be current, through a client that counts as one node.
func Unchecked(ledger Client, block Header) *View {
	return &View{Client: ledger, Block: block, members: []Client{ledger}, shared: reply[Header]{answer: block}}
}

// Shared returns the view at the newest block that more than half of the listed nodes have. One node may have invented
// those after it.
func (v *View) Shared() *View {
	shared := &View{Client: v.Client, Block: v.shared.answer, Leader: v.shared.member, members: v.members, shared: v.shared}
	shared.first.Store(int64(v.shared.member))
	return shared
}

var errOtherBranch = errors.New("a node has another block at that height")

// holds returns nil if a block is on a node's current branch.
func holds(ctx context.Context, node Client, block Header) error {
	found, err := node.HeaderByNumber(ctx, block.Number)
	if err == nil && found.Hash != block.Hash {
		return errOtherBranch
	}
	return err
}

func tooFew[T any](answered, listed int, replies []reply[T]) error {
	var reasons []string
	for _, got := range replies {
		if got.err != nil {
			reasons = append(reasons, got.err.Error())
		}
	}
	return cannotTell(TooFew, "%d of %d nodes answered, and it takes more than half: %s", answered, listed, strings.Join(reasons, "; "))
}

// Head returns the view's block, however long ago the view was taken.
func (v *View) Head(context.Context) (Header, error) { return v.Block, nil }

// HeaderByNumber returns a block of the view's branch, or ErrNotFound for one after the view's. Behind a load balancer, the hash
// of one that is over linkedWithin blocks back needs Link.
func (v *View) HeaderByNumber(ctx context.Context, number uint64) (Header, error) {
	if v.Block.Number-number > linkedWithin {
		return v.unlinked(ctx, number)
	}
	return LinkedHeader(ctx, v, number, linkedWithin)
}

// LinkedHeader is HeaderByNumber, and then Link if the ledger is a view.
func LinkedHeader(ctx context.Context, ledger Client, number, depth uint64) (Header, error) {
	v, isView := ledger.(*View)
	if !isView {
		return ledger.HeaderByNumber(ctx, number)
	}
	header, err := v.unlinked(ctx, number)
	if err == nil {
		err = v.Link(ctx, number, header.Hash, depth)
	}
	return header, err
}

// unlinked returns the block that the nodes give for a number, while they hold the view's.
func (v *View) unlinked(ctx context.Context, number uint64) (Header, error) {
	switch {
	case number > v.Block.Number:
		return Header{}, ErrNotFound
	case number == v.Block.Number:
		return v.Block, nil
	case v.isVoted():
		return voteOnBranch(ctx, v, headerKey, func(ctx context.Context, node Client) (Header, error) { return node.HeaderByNumber(ctx, number) })
	}
	return onBranch(ctx, v, func(node Client) (Header, error) { return node.HeaderByNumber(ctx, number) })
}

// HeaderByTag returns a block of the view's branch, which is the view's own if the tag has passed it since.
func (v *View) HeaderByTag(ctx context.Context, tag string) (Header, error) {
	if v.isVoted() {
		return v.votedTag(ctx, tag)
	}
	header, err := onBranch(ctx, v, func(node Client) (Header, error) {
		tagged, err := node.HeaderByTag(ctx, tag)
		if err != nil {
			return tagged, err
		}
		if err = v.linkTag(ctx, 0, node, tagged); errors.Is(err, ErrNotFound) || errors.Is(err, errOtherBranch) {
			err = cannotTell(Moved, "the %s block is not on the branch of block %d", tag, v.Block.Number)
		}
		return tagged, err
	})
	if err == nil && header.Number > v.Block.Number {
		return v.Block, nil
	}
	return header, err
}

// Logs reads a range from a node that is on the view's branch.
func (v *View) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if v.isVoted() {
		return voteOnBranch(ctx, v, digestOf, func(ctx context.Context, node Client) ([]types.Log, error) {
			logs, err := node.Logs(ctx, query)
			if query.BlockHash == nil { // The nodes differ in what they have after the view's block.
				logs = slices.DeleteFunc(slices.Clone(logs), func(log types.Log) bool { return log.BlockNumber > v.Block.Number })
			}
			return Comparable(logs), err
		})
	}
	if query.BlockHash != nil {
		return v.Client.Logs(ctx, query)
	}
	return onBranch(ctx, v, func(node Client) ([]types.Log, error) { return node.Logs(ctx, query) })
}

// Contains reports whether a block is the view's, or one of its ancestors. Behind a load balancer, that needs Link.
func (v *View) Contains(ctx context.Context, number uint64, hash common.Hash) (bool, error) {
	switch {
	case number > v.Block.Number:
		return false, nil
	case number+1 == v.Block.Number:
		return hash == v.Block.Parent, nil
	}
	header, err := v.unlinked(ctx, number)
	return err == nil && header.Hash == hash, err
}

// onBranch returns the first answer of a node that holds the view's block.
func onBranch[T any](ctx context.Context, v *View, read func(Client) (T, error)) (none T, failure error) {
	first := int(v.first.Load())
	for i := range v.members {
		index := (first + i) % len(v.members)
		node := v.members[index]
		var missing error
		if i > 0 {
			missing = holds(ctx, node, v.Block) // It may catch up during the read, and so pass the check below.
		}
		if missing == nil {
			answer, err := read(node)
			if err != nil && !errors.Is(err, ErrNotFound) {
				failure = cmp.Or(failure, err)
				continue
			}
			if missing = holds(ctx, node, v.Block); missing == nil {
				v.first.Store(int64(index))
				return answer, err
			}
		}
		if errors.Is(missing, ErrNotFound) || errors.Is(missing, errOtherBranch) {
			missing = cannotTell(Moved, "block %d, which was the newest, is no longer on the nodes' branch", v.Block.Number)
		}
		failure = cmp.Or(failure, missing)
	}
	return none, failure
}

// Receipt returns a transaction's receipt if it is in the view's block or an ancestor. The error is ErrNotFound only if
// more than half of the listed nodes hold the view's block and know of no such receipt. Behind a load balancer, its block needs Link.
func (v *View) Receipt(ctx context.Context, tx common.Hash) (Receipt, error) {
	if v.isVoted() {
		return v.votedReceipt(ctx, tx)
	}
	return lookUp(ctx, v, nil, func(ctx context.Context, node Client) (Receipt, error) {
		receipt, err := node.Receipt(ctx, tx)
		if err != nil {
			return Receipt{}, err
		}
		contained, err := v.Contains(ctx, receipt.Block, receipt.BlockHash)
		if err != nil {
			return Receipt{}, cannotTell(Moved, "block %d could not be read: %v", receipt.Block, err)
		}
		if !contained {
			return Receipt{}, ErrNotFound
		}
		return receipt, nil
	})
}

// HasTransaction reports whether any node has a transaction in a block or in its mempool. It is false only if more than
// half of the listed nodes hold the view's block and deny the transaction. Anyone who saw it can still send it again.
func (v *View) HasTransaction(ctx context.Context, tx common.Hash) (bool, error) {
	if v.isVoted() {
		return v.votedTransaction(ctx, tx)
	}
	has, err := lookUp(ctx, v, &tx, func(ctx context.Context, node Client) (bool, error) {
		pool, ok := node.(interface {
			HasTransaction(context.Context, common.Hash) (bool, error)
		})
		if !ok {
			return false, errors.New("the node has no mempool to search")
		}
		has, err := pool.HasTransaction(ctx, tx)
		if err == nil && !has {
			err = ErrNotFound
		}
		return has, err
	})
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return has, err
}

// lookUp is findOnAny, in which a node's ErrNotFound counts only if it held the view's block before it was asked.
// If that denies a transaction outright, it must also pass checkDenial.
func lookUp[T any](ctx context.Context, v *View, tx *common.Hash, find func(context.Context, Client) (T, error)) (T, error) {
	return findOnAny(ctx, v.members, func(ctx context.Context, node Client) (T, error) {
		for deadline := time.Now().Add(catchUpFor); ; {
			missing := holds(ctx, node, v.Block)
			answer, err := find(ctx, node)
			if missing == nil && tx != nil && errors.Is(err, ErrNotFound) {
				missing = v.checkDenial(ctx, node, *tx)
			}
			if missing == nil || !errors.Is(err, ErrNotFound) {
				return answer, err
			}
			if len(v.members) == 1 && !errors.Is(missing, errUnconfirmed) || time.Now().After(deadline) || !pause(ctx, catchUpFor/10) {
				return answer, fmt.Errorf("a node does not show block %d (%s)", v.Block.Number, missing.Error())
			}
		}
	})
}

// findOnAny returns what any node finds, or ErrNotFound if more than half of them say so.
func findOnAny[T any](ctx context.Context, members []Client, find func(context.Context, Client) (T, error)) (found T, _ error) {
	var (
		hit      bool
		denials  int
		failures []reply[T]
	)
	askAll(ctx, members, find, func(got reply[T]) progress {
		switch {
		case got.err == nil:
			found, hit = got.answer, true
			return done
		case errors.Is(got.err, ErrNotFound):
			denials++
		default:
			failures = append(failures, got)
		}
		if 2*denials > len(members) {
			return enough
		}
		return notYet
	})
	switch {
	case hit:
		return found, nil
	case 2*denials > len(members):
		return found, ErrNotFound
	default:
		return found, tooFew(denials, len(members), failures)
	}
}

// progress says what the replies so far are good for.
type progress int

const (
	notYet progress = iota // wait for the other nodes
	enough                 // wait for them only briefly, in case they know better
	done
)

// askAll puts a request to every node at once, and passes each reply to take, which it calls at least once.
func askAll[T any](ctx context.Context, members []Client, request func(context.Context, Client) (T, error), take func(reply[T]) progress) {
	askEach(ctx, members, func(ctx context.Context, index int) (T, error) { return request(ctx, members[index]) }, take)
}

// askEach is askAll for a request that takes a node's index.
func askEach[T any](ctx context.Context, members []Client, request func(context.Context, int) (T, error), take func(reply[T]) progress) {
	if len(members) == 1 {
		answer, err := request(ctx, 0)
		take(reply[T]{0, answer, err})
		return
	}
	// A connection may be slow to notice that its request was cancelled, and is safe to leave. Any other client, such as
	// a ledger in memory, is the caller's again when this returns.
	var borrowed sync.WaitGroup
	defer borrowed.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, awaited := make(chan reply[T], len(members)), map[int]bool{}
	for i, node := range members {
		one, isConnection := node.(member)
		if !isConnection || !one.isDown() {
			awaited[i] = true
		}
		ask := func() {
			answer, err := request(ctx, i)
			replies <- reply[T]{i, answer, err}
		}
		if isConnection {
			go ask()
		} else {
			borrowed.Go(ask)
		}
	}
	var grace <-chan time.Time
	for range members {
		select {
		case <-grace:
			return
		case got := <-replies:
			delete(awaited, got.member)
			switch state := take(got); {
			case state == done, state == enough && len(awaited) == 0:
				return
			case state == notYet:
				grace = nil
			case grace == nil:
				grace = time.After(hedgeAfter)
			}
		}
	}
}

// member is one of a Nodes' nodes. It has no views of its own, so it never answers from memory.
type member struct {
	*Nodes
	group *Nodes
}

// Members implements Group.
func (n *Nodes) Members() []Client {
	members := make([]Client, len(n.nodes))
	for i := range n.nodes {
		members[i] = member{&Nodes{nodes: n.nodes[i : i+1]}, n}
	}
	return members
}

// isDown reports whether Watch has found the node to be out of reach.
func (m member) isDown() bool {
	latest, _ := m.group.standing(m.nodes[0])
	return latest.isDown()
}
