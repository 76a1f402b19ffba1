package txmgr_test

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// lossyPool is a mempool with geth's rule for replacements. It loses a share of the requests, and as many replies.
type lossyPool struct {
	*bridgetest.FakeChain
	random *rand.Rand
	loss   float64
	txs    map[uint64]*types.Transaction
}

func (p *lossyPool) Send(_ context.Context, tx *types.Transaction) (err error) {
	if p.random.Float64() < p.loss {
		return errors.New("timeout")
	}
	switch old := p.txs[tx.Nonce()]; {
	case old != nil && old.Hash() == tx.Hash():
		err = errors.New("already known")
	case old != nil && (tx.GasTipCap().Int64()*10 < old.GasTipCap().Int64()*11 || tx.GasFeeCap().Int64()*10 < old.GasFeeCap().Int64()*11):
		err = errors.New("replacement transaction underpriced")
	default:
		p.txs[tx.Nonce()] = tx
	}
	if p.random.Float64() < p.loss {
		return errors.New("timeout")
	}
	return err
}

// A sender restarts part of the way through, sends every call, bumps them all, and cancels them.
func TestGroupsSurviveLossesAndRestarts(t *testing.T) {
	t.Parallel()
	const calls = 70
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 0))
		pool := &lossyPool{bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1}), random, float64(seed%4) / 10, map[uint64]*types.Transaction{}}
		var sender *txmgr.Sender
		for life, upTo := range []int{random.IntN(calls), calls} {
			sender = txmgr.New(pool, 1, evmtest.Key(1), 500)
			must.Get(sender.Observe(t.Context(), pool.Mine()))
			var sent []txmgr.Sent
			for len(sent) < upTo {
				group := sender.Group()
				for i := len(sent); i < upTo && !group.IsFull(); i++ {
					group.Send(common.Address{}, []byte{byte(life), byte(i)}, 50_000)
				}
				more, _ := group.Submit(t.Context())
				sent = append(sent, more...)
			}
			for bumped := 0; bumped < upTo*life; {
				group := sender.Group()
				for i := bumped; i < upTo && !group.IsFull(); i++ {
					group.Replace(uint64(i), common.Address{}, []byte{byte(life), byte(i)}, 50_000)
				}
				more, _ := group.Submit(t.Context())
				for _, one := range more {
					if one == sent[bumped] {
						t.Fatalf("seed %d: call %d was not bumped", seed, bumped)
					}
					sent[bumped], bumped = one, bumped+1
				}
			}
			for i, one := range sent {
				if tx := pool.txs[uint64(i)]; tx == nil || tx.Hash() != one.Hash || tx.Data()[1] != byte(i) {
					t.Fatalf("seed %d: the mempool lacks call %d, which went with nonce %d", seed, i, one.Nonce)
				}
			}
		}
		sender.Abandon()
		sender.CancelAbandoned(t.Context(), 21_000)
		for nonce, tx := range pool.txs {
			if (pool.loss == 0 && len(tx.Data()) > 0) || tx.GasTipCap().Int64() > 5e9 {
				t.Fatalf("seed %d: nonce %d is left with %d bytes, and tips %s wei", seed, nonce, len(tx.Data()), tx.GasTipCap())
			}
		}
		if pool.loss = 0; must.Get(sender.Send(t.Context(), common.Address{}, nil, 21_000)).Nonce != 0 {
			t.Fatalf("seed %d: the cancelled nonces are not used again", seed)
		}
	}
}

// Groups are for high base fees, at which the max fee is held below the going one to leave room for replacements.
func TestGroupsDoNotBidAgainstThemselvesAtAHighBaseFee(t *testing.T) {
	t.Parallel()
	for _, baseFee := range []int64{1e9, 200e9, 300e9, 380e9} {
		pool := &lossyPool{bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1}), rand.New(rand.NewPCG(1, 0)), 0.3, map[uint64]*types.Transaction{}}
		sender, head := txmgr.New(pool, 1, evmtest.Key(1), 500), pool.Mine()
		head.BaseFee = big.NewInt(baseFee)
		must.Get(sender.Observe(t.Context(), head))
		for sent := 0; sent < 70; {
			group := sender.Group()
			for i := sent; i < 70 && !group.IsFull(); i++ {
				group.Send(common.Address{}, []byte{byte(i)}, 50_000)
			}
			more, _ := group.Submit(t.Context())
			sent += len(more)
		}
		for nonce, tx := range pool.txs {
			if tx.GasTipCap().Int64() > 2e9 {
				t.Fatalf("at a base fee of %d wei, nonce %d tips %s wei", baseFee, nonce, tx.GasTipCap())
			}
		}
	}
}

// rounds counts the round trips that transactions take.
type rounds struct {
	*bridgetest.FakeChain
	count int
}

func (r *rounds) Send(ctx context.Context, tx *types.Transaction) error {
	r.count++
	return r.FakeChain.Send(ctx, tx)
}

func (r *rounds) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	defer func(before int) { r.count = min(r.count, before+1) }(r.count)
	return bridgetest.InTurn(ctx, tasks...)
}

// A distant coordinator has one block in which to cancel its batches, and to send them again for less.
func TestCallsAreCancelledTogetherAndUnderbidBehindThat(t *testing.T) {
	t.Parallel()
	ledger := &rounds{FakeChain: bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1})}
	sender := txmgr.New(ledger, 1, evmtest.Key(1), 500)
	must.Get(sender.Observe(t.Context(), ledger.Mine()))
	send := func() { must.Get(sender.Send(t.Context(), common.Address{}, []byte{1}, 50_000)) }
	for range 10 {
		send()
	}
	ledger.count = 0
	sender.Abandon()
	if sender.CancelAbandoned(t.Context(), 21_000); ledger.count != 2 {
		t.Errorf("cancelling took %d round trips", ledger.count)
	}
	sender.Underbid(75, send)
	send()
	if low, next := ledger.Sent[20], ledger.Sent[21]; low.Nonce() != 10 || low.GasTipCap().Int64() != 75e7 || next.GasTipCap().Int64() != 1e9 {
		t.Errorf("nonce %d tipped %s wei, and the next %s", low.Nonce(), low.GasTipCap(), next.GasTipCap())
	}
}

// kmsKey takes a second for a signature, however many are under way.
type kmsKey struct {
	keys.Key
	err error
}

func (*kmsKey) AtOnce() int { return 8 }

func (k *kmsKey) Sign(digest common.Hash) ([65]byte, error) {
	time.Sleep(time.Second)
	return must.Get(k.Key.Sign(digest)), k.err
}

func TestAGroupIsSignedSideBySideOrUsesNoNonce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ledger, key := bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1}), &kmsKey{evmtest.Key(1), errors.New("throttled")}
		sender := txmgr.New(ledger, 1, key, 500)
		must.Get(sender.Observe(t.Context(), ledger.Mine()))
		submit := func() ([]txmgr.Sent, error) {
			group := sender.Group()
			for i := range byte(16) {
				group.Send(common.Address{}, []byte{i}, 50_000)
			}
			return group.Submit(t.Context())
		}
		if sent, err := submit(); !errors.Is(err, key.err) || len(sent)+len(ledger.Sent) > 0 {
			t.Fatalf("without a key, %d were sent and the error is %v", len(sent), err)
		}
		key.err = nil
		began := time.Now()
		if sent := must.Get(submit()); len(sent) != 16 || time.Since(began) != 2*time.Second {
			t.Fatalf("%d were sent in %s", len(sent), time.Since(began))
		}
		for i, tx := range ledger.Sent {
			if tx.Nonce() != uint64(i) || tx.Data()[0] != byte(i) {
				t.Errorf("call %d has nonce %d", tx.Data()[0], tx.Nonce())
			}
		}
	})
}
