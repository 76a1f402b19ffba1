package ethrpc

import (
	"cmp"
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Nodes is a Quorum or a Guesser. Code that reports a fact takes a *Quorum, and code that only sends may take either.
type Nodes interface {
	Mempool
	Code(ctx context.Context, account common.Address, at common.Hash) ([]byte, error)
	Transaction(ctx context.Context, hash common.Hash) (*types.Transaction, error)
	CheckWaiting(ctx context.Context, tx *types.Transaction) error
	CheckDenial() error
	IsOneURL() bool
	Size() int
	Close()

	quorum() *Quorum
}

// Guesser is a Quorum's nodes for a caller that must get on with however few are left, and whose acts the contracts check: one that
// sends a payment or a pause. Most nodes still decide where they can. Where they are down or hang, the others' word is taken, and where
// it is one's word against another's, they are believed in turns. So nothing that it says is a fact, and it yields no *Quorum.
type Guesser struct{ guessing }

type guessing interface {
	Nodes
	Misled() error
	Overtaken() (Header, Mempool)
	IsAlone() bool
	Rotate()
	Watch(ctx context.Context, changed func())
}

func (q *Quorum) quorum() *Quorum { return q }

func (q *Quorum) guesser(how effort) *Guesser {
	how.isBestEffort = true
	return &Guesser{&Quorum{q.panel, how, q.pinned}}
}

// BestEffort returns the plainest Guesser of the nodes.
func (q *Quorum) BestEffort() *Guesser { return q.guesser(effort{}) }

// Overtaking is BestEffort, and also follows a node that is not Behind by that limit when most are.
func (q *Quorum) Overtaking(maxAge time.Duration) *Guesser {
	return q.guesser(effort{maxAge: cmp.Or(maxAge, DefaultMaxAge)})
}

// Eager is BestEffort for a caller that must keep pace with its fastest node, and can unlearn a lie: see Misled. Until the nodes
// contradict each other, it waits only a moment for those that are slower. They must be watched.
func (q *Quorum) Eager() *Guesser { return q.guesser(effort{isEager: true}) }

// Linked is Quorum.Linked for either kind of Nodes, and returns the same kind.
func Linked(nodes Nodes, block Header) Nodes {
	linked := nodes.quorum().Linked(block)
	if linked.isBestEffort {
		return &Guesser{linked}
	}
	return linked
}
