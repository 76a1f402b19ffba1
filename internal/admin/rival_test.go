package admin

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/must"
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
				nonce := func() uint64 { return pool.Tip().State.Copy().GetNonce(adminKey.Address()) }
				want := nonce() + 1
				w.ends[0].RPC = &shared{pool, func(tx *types.Transaction) *types.Transaction {
					if isOwn {
						return tx
					}
					want++
					return must.Get(keys.SignTx(adminKey, &types.DynamicFeeTx{
						ChainID: tx.ChainId(), Nonce: tx.Nonce(), To: new(adminKey.Address()), Gas: tx.Gas(), GasFeeCap: tx.GasFeeCap(), GasTipCap: tx.GasTipCap(),
					}))
				}}
				if said := run(Pause(w.ends), false); !strings.Contains(said, "done in block") || nonce() != want {
					w.t.Errorf("the key's nonce is %d and not %d, and it said:\n%s", nonce(), want, said)
				}
			})
		})
	}
}
