package admin

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// shared is a node whose first answer to a transaction is that its nonce is used. before puts one with that nonce in the pool.
type shared struct {
	*pooled
	before func(*types.Transaction) *types.Transaction
}

func (s *shared) Send(ctx context.Context, tx *types.Transaction) error {
	if s.before == nil {
		return s.pooled.Send(ctx, tx)
	}
	s.pool[tx.Nonce()], s.before = s.before(tx), nil
	time.Sleep(time.Second)
	_, err := s.Head(ctx)
	return errors.Join(err, errors.New("nonce too low"))
}

// `replace` shares its key with `cancel-all --watch`, whose transaction gets into a block just after the nonce was read.
func TestACallIsMadeOnceThoughItsNonceWasJustUsed(t *testing.T) {
	for name, isOwn := range map[string]bool{"by another command": false, "by itself, with the reply lost": true} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
				want := pool.nonce() + 1
				w.ends[0].list(&shared{pool, func(tx *types.Transaction) *types.Transaction {
					if isOwn {
						return tx
					}
					want++
					return rivalOf(tx)
				}})
				if said := run(Pause(w.ends), false); !strings.Contains(said, "done in block") || pool.nonce() != want {
					w.t.Errorf("the key's nonce is %d and not %d, and it said:\n%s", pool.nonce(), want, said)
				}
			})
		})
	}
}

// unindexed is a node that gives a receipt only some blocks after its own.
type unindexed struct {
	*shared
	blocks uint64
}

func (u unindexed) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	receipt, err := u.shared.Receipt(ctx, tx)
	if receipt.Block+u.blocks > u.Tip().Number {
		return ethrpc.Receipt{}, ethrpc.ErrNotFound
	}
	return receipt, err
}

// refuseThrough refuses a recipient through such a node, and returns how many transactions of the key got into blocks.
func refuseThrough(t *testing.T, blocks uint64, before func(*types.Transaction) *types.Transaction) (included uint64) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		first, task := pool.nonce(), SetRefused(w.bridge, []common.Address{remitter}, true)
		w.ends[0].list(unindexed{&shared{pool, before}, blocks})
		said := run(task, false)
		time.Sleep(3 * time.Second)
		if len(w.plan(task)) > 0 || !strings.Contains(said, "done in block") {
			w.t.Errorf("the call was not made, or not reported:\n%s", said)
		}
		included = pool.nonce() - first
	})
	return included
}

// The node may have taken the transaction that it refuses, as when a gateway has sent it twice.
func TestARefusedCallIsMadeOnceThoughItsReceiptIsLate(t *testing.T) {
	if included := refuseThrough(t, 2, func(tx *types.Transaction) *types.Transaction { return tx }); included != 1 {
		t.Errorf("the call was made %d times", included)
	}
}

func TestACallWhoseNonceIsUsedIsMadeOnceWithoutAnyReceipt(t *testing.T) {
	for name, before := range map[string]func(*types.Transaction) *types.Transaction{"by another program": rivalOf, "by itself": nil} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
				w.ends[0].list(unindexed{&shared{pool, before}, 1000})
				if said := run(w.refuse(remitter), false); pool.runs() != 1 || len(pool.pool) > 0 || len(w.plan(w.refuse(remitter))) > 0 {
					w.t.Errorf("it ran %d times, and said:\n%s", pool.runs(), said)
				}
			})
		})
	}
}

func TestACallIsMadeOnceThoughItsReceiptIsTenBlocksLate(t *testing.T) {
	if refuseThrough(t, 10, nil) > 1 {
		t.Error("the call was made again")
	}
}

// contested is a node at which an empty transaction of the key takes the nonce of each of the first calls. It says so if
// their element of isRefused is set, and otherwise accepts them.
type contested struct {
	*pooled
	isRefused []bool
	refusedAt time.Time
	waited    time.Duration // from the last refusal to the next transaction
}

func (c *contested) Send(ctx context.Context, tx *types.Transaction) error {
	if len(c.isRefused) == 0 {
		c.waited = cmp.Or(c.waited, time.Since(c.refusedAt))
		return c.pooled.Send(ctx, tx)
	}
	err := (&shared{c.pooled, rivalOf}).Send(ctx, tx)
	if !c.isRefused[0] {
		err = nil
	}
	c.isRefused, c.refusedAt = c.isRefused[1:], time.Now()
	return err
}

func TestAnUrgentCallDoesNotWaitForTheReceiptOfARefusedOne(t *testing.T) {
	for name, task := range urgentTasks {
		for which, race := range map[string]struct {
			isRefused []bool
			limit     time.Duration
		}{
			"first":  {[]bool{true}, pollEvery},
			"second": {[]bool{false, true}, 3 * time.Second},
		} {
			t.Run(name+", refused with its "+which+" nonce", func(t *testing.T) {
				withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
					task, node := w.urgent(task, run), &contested{pooled: pool, isRefused: race.isRefused}
					w.ends[0].list(node)
					if said := run(task, false); !strings.Contains(said, "done in block") || node.waited > race.limit {
						w.t.Errorf("it was sent again after %s, and said:\n%s", node.waited, said)
					}
				})
			})
		}
	}
}
