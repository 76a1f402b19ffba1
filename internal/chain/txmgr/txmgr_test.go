package txmgr_test

import (
	"context"
	"errors"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func start(t *testing.T, maxFeeGwei uint64) (*bridgetest.FakeChain, *txmgr.Sender, func(included uint64)) {
	ledger := bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1})
	sender := txmgr.New(ledger, 1, keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256(nil))), maxFeeGwei)
	mine := func(included uint64) {
		ledger.AccountNonce = included
		if _, err := sender.Observe(t.Context(), ledger.Mine()); err != nil {
			t.Fatal(err)
		}
	}
	mine(7)
	return ledger, sender, mine
}

func TestNoncesFollowTheLedger(t *testing.T) {
	ledger, sender, mine := start(t, 100)
	expect := func(why string, nonce uint64) {
		t.Helper()
		if sent, err := sender.Send(t.Context(), common.Address{}, nil, 21_000); err != nil || sent.Nonce != nonce {
			t.Fatalf("%s: nonce %d, %v; want %d", why, sent.Nonce, err, nonce)
		}
	}
	expect("at the start", 7)
	expect("behind one in the pool", 8)
	mine(8)
	expect("after one is included", 9)
	mine(6)
	expect("after a reorg", 6)
	mine(20)
	expect("after transactions of an earlier life are included", 20)
	sender.Abandon()
	expect("after giving up", 20)

	ledger.Down = errors.New("timeout")
	if _, err := sender.Send(t.Context(), common.Address{}, nil, 21_000); err == nil {
		t.Fatal("no error from a dead node")
	}
	ledger.Down = nil
	expect("after a failure, which must leave no gap", 21)
}

func TestBumpsTheFeeOverWhatIsInTheMempoolUpToItsLimit(t *testing.T) {
	ledger, sender, _ := start(t, 10)
	floor := big.NewInt(4e9)
	ledger.Refuse = func(tx *types.Transaction) error {
		if tx.GasFeeCap().Cmp(big.NewInt(10e9)) > 0 {
			t.Errorf("offered %s wei", tx.GasFeeCap())
		}
		if tx.GasTipCap().Cmp(floor) < 0 {
			return errors.New("replacement transaction underpriced")
		}
		return nil
	}
	if _, err := sender.Send(t.Context(), common.Address{}, nil, 21_000); err != nil {
		t.Fatal(err)
	}

	floor.SetInt64(11e9)
	if _, err := sender.Send(t.Context(), common.Address{}, nil, 21_000); err == nil || !strings.Contains(err.Error(), "max_fee_gwei") {
		t.Fatalf("past the limit: %v", err)
	}
}

// A rival can bid the fees up until the account cannot cover one transaction, and then leave.
func TestFeesComeBackDownToWhatTheAccountCanPay(t *testing.T) {
	ledger, sender, _ := start(t, 500)
	for range 20 {
		sender.BumpFee()
	}
	ledger.Refuse = func(tx *types.Transaction) error {
		if tx.GasFeeCap().Cmp(big.NewInt(20e9)) > 0 {
			return errors.New("insufficient funds for gas * price + value")
		}
		return nil
	}
	for range 20 {
		if _, err := sender.Send(t.Context(), common.Address{}, nil, 21_000); err == nil {
			return
		}
	}
	t.Fatal("it goes on offering what it cannot pay")
}

// The scripted base fee and tip are 1 gwei each, so the sender would offer 3 gwei.
func TestFeesFitTheNodesFeeCap(t *testing.T) {
	const gas = 10_000_000
	ledger, sender, mine := start(t, 500)
	send := func() (feeCap int64, err error) {
		if _, err = sender.Send(t.Context(), common.Address{}, nil, gas); err != nil {
			return 0, err
		}
		return ledger.Sent[len(ledger.Sent)-1].GasFeeCap().Int64(), nil
	}
	ledger.Refuse = bridgetest.FeeCap(0.02)
	if feeCap, err := send(); feeCap != 2e9 || sender.MaxGas() != gas*2/3 {
		t.Errorf("under a cap it offered %d wei and has room for %d gas: %v", feeCap, sender.MaxGas(), err)
	}
	ledger.Refuse = bridgetest.FeeCap(0.01)
	if _, err := send(); err == nil || !strings.Contains(err.Error(), "--rpc.txfeecap") {
		t.Errorf("under a cap that leaves no more than the base fee: %v", err)
	}
	ledger.Refuse = nil
	ledger.Idle(60)
	mine(8)
	if feeCap, err := send(); feeCap != 3e9 {
		t.Errorf("a minute after the cap was lifted it offered %d wei: %v", feeCap, err)
	}
}

// refusing fails the sends of some nonces, each as often as it has errors.
type refusing struct {
	*bridgetest.FakeChain
	errors map[uint64][]error
}

func (r refusing) Send(ctx context.Context, tx *types.Transaction) error {
	if left := r.errors[tx.Nonce()]; len(left) > 0 {
		r.errors[tx.Nonce()] = left[1:]
		return left[0]
	}
	return r.FakeChain.Send(ctx, tx)
}

func TestAGroupLeavesNoGapInTheNonces(t *testing.T) {
	lost, capped := errors.New("timeout"), errors.New("tx fee (2.00 ether) exceeds the configured cap (1.00 ether)")
	for name, c := range map[string]struct {
		failures []error // of the third of five
		sent     int
		err      error
	}{"none fails": {nil, 5, nil}, "one fails once": {[]error{lost}, 5, nil}, "and again": {[]error{lost, lost}, 2, lost}, "over the cap": {[]error{capped}, 2, nil}} {
		ledger := refusing{bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1}), map[uint64][]error{2: c.failures}}
		sender := txmgr.New(ledger, 1, keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256(nil))), 100)
		must.Get(sender.Observe(t.Context(), ledger.Mine()))
		group := sender.Group()
		for range 5 {
			group.Send(common.Address{}, nil, 21_000)
		}
		sent, err := group.Submit(t.Context())
		if next := must.Get(sender.Send(t.Context(), common.Address{}, nil, 21_000)); len(sent) != c.sent || !errors.Is(err, c.err) || next.Nonce != uint64(c.sent) {
			t.Errorf("%s: %d were sent, and the next has nonce %d: %v", name, len(sent), next.Nonce, err)
		}
	}
}

// A ledger may make no block until it gets a transaction.
func TestASmallerTransactionIsTriedAgainWithoutANewBlock(t *testing.T) {
	ledger, sender, _ := start(t, 100)
	const smallest, largest = 100_000, 8_000_000
	var limit uint64
	ledger.Refuse = func(tx *types.Transaction) error {
		if tx.Gas() > limit {
			return bridgetest.Refusal("E4711")
		}
		return nil
	}
	isTakenWithin := func(offers int) bool {
		for range offers {
			if _, err := sender.Send(t.Context(), common.Address{}, []byte{1}, max(smallest, min(largest, sender.MaxGas()))); err == nil {
				return true
			}
		}
		return false
	}
	if isTakenWithin(10) {
		t.Fatal("the node refused nothing")
	}
	if limit = largest / 4; !isTakenWithin(30) {
		t.Error("after a refusal of every size, only the largest is offered")
	}
}

type pendingUpTo struct {
	*bridgetest.FakeChain
	free uint64
}

func (p pendingUpTo) PendingNonce(context.Context, common.Address) (uint64, error) {
	return p.free, nil
}

func TestOnlyUnknownTransactionsAreSkipped(t *testing.T) {
	ledger, _, _ := start(t, 100)
	sender := txmgr.New(pendingUpTo{ledger, 10}, 1, keys.InMemory(must.Get(crypto.GenerateKey())), 100)
	must.Get(sender.Observe(t.Context(), ledger.Mine()))
	if !sender.SkipUnknown(t.Context()) || must.Get(sender.Send(t.Context(), common.Address{}, nil, 21_000)).Nonce != 10 {
		t.Fatal("it did not send behind the transactions of an earlier process")
	}
	if sender.Abandon(); sender.SkipUnknown(t.Context()) {
		t.Error("it would send a copy behind its own transaction")
	}
}
