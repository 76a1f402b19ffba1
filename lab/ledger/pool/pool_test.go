package pool

import (
	"cmp"
	"errors"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb/memorydb"

	"trestle.example/trestle/internal/plumbing/must"
)

var signer = types.LatestSignerForChainID(common.Big1)

// head is a ledger on which every account has the same nonce, and by default can pay for ten transactions.
type head struct {
	nonce             uint64
	balance           int64
	included, dropped common.Hash
}

func (h *head) Account(common.Address) (uint64, *big.Int, error) {
	return h.nonce, big.NewInt(cmp.Or(h.balance, 10*1000)), nil
}
func (h *head) Included(tx common.Hash) bool { return tx == h.included }
func (h *head) Dropped(tx common.Hash) bool  { return tx == h.dropped }

func sign(sender byte, nonce uint64, tip, feeCap int64) *types.Transaction {
	return types.MustSignNewTx(crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{sender})), signer,
		&types.DynamicFeeTx{Nonce: nonce, Gas: 1, GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(feeCap)})
}

func plain(sender byte, nonce uint64) *types.Transaction { return sign(sender, nonce, 100, 1000) }

func expect(t *testing.T, p *Pool, tx *types.Transaction, want error) {
	t.Helper()
	if _, err := p.Add(tx); !errors.Is(err, want) {
		t.Errorf("nonce %d: got %v, want %v", tx.Nonce(), err, want)
	}
}

func TestRefusesWhatItCouldNotInclude(t *testing.T) {
	p := New(&head{nonce: 2, included: plain(1, 1).Hash(), dropped: plain(1, 20).Hash()}, signer, 100)
	expect(t, p, plain(1, 0), core.ErrNonceTooLow)
	expect(t, p, plain(1, 1), nil)
	expect(t, p, plain(1, 20), ErrDropped)
	for nonce := range uint64(10) {
		expect(t, p, plain(1, 2+nonce), nil)
	}
	expect(t, p, plain(1, 2), nil)
	expect(t, p, plain(1, 12), core.ErrInsufficientFunds)
	if p.Len() != 10 {
		t.Errorf("it holds %d", p.Len())
	}
}

func TestALaterNonceDoesNotKeepOutAnEarlierOne(t *testing.T) {
	p := New(&head{balance: 2_500}, signer, 100)
	for _, nonce := range []uint64{3, 2, 0, 1} {
		expect(t, p, plain(1, nonce), nil)
	}
	expect(t, p, plain(1, 4), core.ErrInsufficientFunds)
}

func TestReplacementPaysATenthMoreAndIsOnRecord(t *testing.T) {
	p, old := New(&head{}, signer, 100), plain(1, 0)
	expect(t, p, old, nil)
	expect(t, p, sign(1, 0, 109, 1100), txpool.ErrReplaceUnderpriced)
	expect(t, p, sign(1, 0, 110, 1099), txpool.ErrReplaceUnderpriced)
	expect(t, p, sign(1, 0, 110, 1100), nil)
	if p.Len() != 1 || !strings.HasPrefix(p.Exit(old.Hash()), "replaced by") {
		t.Errorf("it holds %d, and says %q", p.Len(), p.Exit(old.Hash()))
	}
}

func TestFullPoolEvictsNothingAndKeepsRoomForTheUrgent(t *testing.T) {
	p := New(&head{}, signer, 10)
	for sender := range byte(10) {
		expect(t, p, plain(sender, 1), nil)
	}
	expect(t, p, plain(10, 0), ErrFull)
	expect(t, p, plain(1, 2), ErrFull)
	expect(t, p, plain(1, 0), nil)
	expect(t, p, sign(10, 0, 500, 1000), nil)
	expect(t, p, sign(11, 0, 900, 1000), ErrFull)
	if p.Len() != 12 {
		t.Errorf("it holds %d", p.Len())
	}
}

func TestFollowsBlocksAndReorgs(t *testing.T) {
	ledger := &head{}
	p := New(ledger, signer, 2)
	txs := []*types.Transaction{plain(1, 0), plain(1, 1), plain(1, 2), plain(1, 3), plain(1, 4)}
	sender, rival := p.sender(txs[0]), sign(1, 1, 1, 1000)
	expect(t, p, txs[0], nil)
	expect(t, p, rival, nil)
	p.Advance(txs, nil, nil)
	if p.Len() != 0 || p.slots != 0 || p.byTip != [tipClasses]int{} || !strings.HasPrefix(p.Exit(rival.Hash()), "its nonce was used") {
		t.Errorf("it holds %d, and says %q", p.Len(), p.Exit(rival.Hash()))
	}

	ledger.nonce = 1
	p.Advance(txs[:1], txs, []common.Hash{txs[2].Hash()})
	back := p.BySender()[sender]
	if next, _ := p.NextNonce(sender); next != 2 || len(back) != 3 || back[0] != txs[1] || back[1] != txs[3] || back[2] != txs[4] {
		t.Errorf("next nonce %d, with %d back in the pool", next, len(back))
	}

	ledger.nonce = 5
	p.Advance(nil, nil, nil)
	if p.Len() != 0 || p.Exit(txs[4].Hash()) == "" {
		t.Errorf("it holds %d, and says %q", p.Len(), p.Exit(txs[4].Hash()))
	}
}

// crowd has the senders add large and then small transactions, from the first nonce on, until the pool takes no more.
func crowd(p *Pool, senders int, first uint64, tips ...int64) {
	for sender := range senders {
		key, nonce := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{byte(tips[0]), byte(sender)})), first
		for _, tip := range tips {
			for _, size := range []int{120 << 10, 0} {
				for ; ; nonce++ {
					tx := &types.DynamicFeeTx{Nonce: nonce, Gas: 1, GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(tip), Data: make([]byte, size)}
					if _, err := p.Add(types.MustSignNewTx(key, signer, tx)); err != nil {
						break
					}
				}
			}
		}
	}
}

func TestNobodyShutsThePoolWithoutPaying(t *testing.T) {
	const capacity, gwei = 20_000, 1e9
	ordinary, pause := sign(1, 0, 0, gwei), sign(2, 0, 2*gwei, 2*gwei)
	for name, c := range map[string]struct {
		fill     func(*Pool)
		admitted []*types.Transaction
	}{
		"one account, behind a gap":   {func(p *Pool) { crowd(p, 1, 1, 0, 1) }, []*types.Transaction{ordinary, pause}},
		"one account, with no gap":    {func(p *Pool) { crowd(p, 1, 0, 0, 1) }, []*types.Transaction{ordinary, pause}},
		"many, behind gaps, any tips": {func(p *Pool) { crowd(p, 30, 1, 0, 1, 1000*gwei) }, []*types.Transaction{ordinary, pause}},
		"many, with tips of a few wei": {func(p *Pool) {
			for tip := range int64(4) {
				crowd(p, 5, 0, tip)
			}
		}, []*types.Transaction{pause}},
	} {
		t.Run(name, func(t *testing.T) {
			p := New(&head{balance: 1e18}, signer, capacity)
			c.fill(p)
			for _, tx := range c.admitted {
				expect(t, p, tx, nil)
			}
		})
	}
}

func TestResumesWithWhatWasWaitingAndNothingElse(t *testing.T) {
	db, ledger := memorydb.New(), &head{}
	before := New(ledger, signer, 100)
	must.Do(before.Resume(db))
	included, replaced, replacement, orphan := plain(1, 0), plain(1, 1), sign(1, 1, 200, 2000), plain(2, 0)
	for _, tx := range []*types.Transaction{included, replaced, replacement} {
		expect(t, before, tx, nil)
	}
	before.Advance([]*types.Transaction{included}, []*types.Transaction{orphan}, nil)
	after := New(ledger, signer, 100)
	must.Do(after.Resume(db))
	if kept := after.Get(replacement.Hash()); after.Len() != 2 || after.Get(orphan.Hash()) == nil || kept == nil || !kept.Time().Equal(replacement.Time()) {
		t.Errorf("it holds %v", after.All())
	}
}

func TestNoTransactionIsLostByWaiting(t *testing.T) {
	p, txs := New(&head{}, signer, 100), []*types.Transaction{plain(1, 0), plain(2, 1)}
	for _, tx := range txs {
		tx.SetTime(time.Now().Add(-24 * time.Hour)) // the ledger was halted, or the missing nonce is slow to come
		expect(t, p, tx, nil)
	}
	if p.Advance(nil, nil, nil); p.Len() != len(txs) {
		t.Errorf("it holds %d of %d", p.Len(), len(txs))
	}
}

// Accounts with delegated code (EIP-7702) can be emptied, or have their nonces used, by somebody else's transaction.
func TestTransactionsThatCanNoLongerRunDoNotKeepThePoolShut(t *testing.T) {
	const capacity, gwei = 4_000, 1e9
	for name, after := range map[string]head{"emptied": {balance: 2 * gwei}, "nonces used": {nonce: 1e6, balance: 1e18}} {
		t.Run(name, func(t *testing.T) {
			ledger := &head{balance: 1e18}
			p := New(ledger, signer, capacity)
			crowd(p, 5, 0, 3*gwei)
			crowd(p, 5, 0, 1000*gwei+1)
			pause := sign(2, after.nonce, 2*gwei, 2*gwei)
			*ledger = after
			expect(t, p, pause, ErrFull)
			p.Advance(nil, nil, nil)
			expect(t, p, pause, nil)
		})
	}
}

// Such a queue costs its sender nothing, and neither does a refusal.
func TestRefusalDoesNotWalkAQueueThatIsBehindAGap(t *testing.T) {
	const capacity, queued = 4_096, 1_000
	p := New(&head{balance: 1e18}, signer, capacity)
	for nonce := range uint64(queued) {
		expect(t, p, plain(1, 1+nonce), nil)
	}
	crowd(p, 2, 1, 0)
	tx := plain(1, 1+queued)
	if allocations := testing.AllocsPerRun(10, func() { expect(t, p, tx, ErrFull) }); allocations > queued/10 {
		t.Errorf("a refusal took %.0f allocations", allocations)
	}
}

// A reorg that drops a sender's first transaction leaves all the others behind a gap, however many there are.
func TestWhatAReorgLeftBehindAGapDoesNotKeepThePoolShut(t *testing.T) {
	const capacity, gwei = 4_000, 1e9
	db, ledger := memorydb.New(), &head{nonce: 1, balance: 1e18}
	p := New(ledger, signer, capacity)
	must.Do(p.Resume(db))
	crowd(p, 5, 1, 3*gwei)
	crowd(p, 5, 1, 1000*gwei+1)
	held := p.Len()
	ledger.nonce = 0
	restarted := New(ledger, signer, capacity)
	must.Do(restarted.Resume(db))
	for _, p := range []*Pool{p, restarted} {
		if p.Advance(nil, nil, nil); p.Len() != held {
			t.Errorf("it holds %d of %d", p.Len(), held)
		}
		expect(t, p, sign(1, 0, 0, gwei), nil)
		expect(t, p, sign(2, 0, 2*gwei, 2*gwei), nil)
		expect(t, p, sign(3, 1, 2*gwei, 2*gwei), ErrFull)
	}

	ledger.nonce = 1 // now they can run, and take room again
	p.Advance(nil, nil, nil)
	expect(t, p, sign(4, 1, 0, gwei), ErrFull)
}

func TestLargeSendersOfAFullPoolCannotHideAmongSmallOnes(t *testing.T) {
	const capacity, gwei = 4_000, 1e9
	ledger := &head{balance: 1e18}
	p := New(ledger, signer, capacity)
	for range capacity / 2 {
		expect(t, p, types.MustSignNewTx(must.Get(crypto.GenerateKey()), signer, &types.DynamicFeeTx{Nonce: 1}), nil)
	}
	crowd(p, 3, 0, 1000*gwei+1)
	ledger.balance = 2 * gwei
	if p.Advance(nil, nil, nil); p.slots > capacity*3/4 {
		t.Errorf("%d slots are still taken", p.slots)
	}
	expect(t, p, sign(2, 0, 2*gwei, 2*gwei), nil)
}
