package txmgr_test

import (
	"errors"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/protocol"
)

func start(t *testing.T, maxFeeGwei uint64) (*chaintest.Ledger, *txmgr.Sender, func(included uint64)) {
	ledger := chaintest.New(protocol.Deposits, chain.Rules{})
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

func TestOutbidsWhatIsInThePoolUpToItsLimit(t *testing.T) {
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
		sender.Outbid()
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
