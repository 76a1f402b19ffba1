package ethrpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// stepBudget is several times what the largest step of a service reads.
const stepBudget = 64 << 20

var errOverBudget = errors.New("the node's replies are longer together than any true ones")

type budgetKey struct{}

// WithBudget returns a context for one bounded step. Once a node's replies to its requests have had 64 MiB together, the rest
// are dropped before they are decoded.
//
// SECURITY: a step keeps the replies to dozens of parallel requests. Without this, one route's lying node could exhaust the
// memory of a process that serves all routes.
func WithBudget(ctx context.Context) context.Context {
	return context.WithValue(ctx, budgetKey{}, new(sync.Map))
}

// spend counts each node apart, so that a liar cannot use up the others' share.
func spend(ctx context.Context, node link, bytes int) error {
	byNode, hasBudget := ctx.Value(budgetKey{}).(*sync.Map)
	if !hasBudget {
		return nil
	}
	if spent, _ := byNode.LoadOrStore(node, new(atomic.Int64)); spent.(*atomic.Int64).Add(int64(bytes)) > stepBudget {
		return errOverBudget
	}
	return nil
}
