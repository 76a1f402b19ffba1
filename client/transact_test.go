package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
)

// stubEndpoint has a node that includes nothing, and whose pool holds so many of the account's transactions.
// It hides them, unless they are given.
func stubEndpoint(t *testing.T, pooled int, accept func(*types.Transaction) error, shown ...*types.Transaction) *endpoint {
	return endpointAt(t, stubNode(t, pooled, accept, shown...))
}

func stubNode(t *testing.T, pooled int, accept func(*types.Transaction) error, shown ...*types.Transaction) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			ID     json.RawMessage
			Method string
			Params []any
		}
		_ = json.NewDecoder(r.Body).Decode(&request)
		results := map[string]string{
			"eth_chainId": `"0x1"`, "eth_syncing": "false", "eth_getBalance": `"0xffffffffffffffff"`, "eth_estimateGas": `"0xc00000"`,
			"eth_getTransactionCount": `"0x0"`, "eth_maxPriorityFeePerGas": `"0x1"`, "eth_sendRawTransaction": `"0x"`,
		}
		if request.Method == "eth_getTransactionCount" && request.Params[1] == "pending" {
			results[request.Method] = fmt.Sprintf(`"%#x"`, pooled)
		}
		if results[byNonceMethod] = "null"; request.Method == byNonceMethod && r.URL.Path == "/by-nonce" {
			results[request.Method] = string(must.Get(shown[hexutil.MustDecodeUint64(request.Params[1].(string))].MarshalJSON()))
		}
		if request.Method == "txpool_contentFrom" {
			if len(shown) == 0 || r.URL.Path == "/by-nonce" {
				fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32601,"message":"no such method"}}`, request.ID)
				return
			}
			pending := map[uint64]*types.Transaction{}
			for _, tx := range shown {
				pending[tx.Nonce()] = tx
			}
			results[request.Method] = string(must.Get(json.Marshal(map[string]any{"pending": pending})))
		}
		if tx := new(types.Transaction); request.Method == "eth_sendRawTransaction" {
			_ = tx.UnmarshalBinary(hexutil.MustDecode(request.Params[0].(string)))
			if err := accept(tx); err != nil {
				fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32000,"message":%q}}`, request.ID, err)
				return
			}
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, results[request.Method])
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func endpointAt(t *testing.T, urls ...string) *endpoint {
	l := &endpoint{sendState: sendState{pool: ethrpc.Dial(1, urls...)}, maxFeeGwei: 500}
	t.Cleanup(l.pool.Close)
	l.ChainID = 1
	return l
}

func TestARetrySpeedsUpOnlyItsAccountsOwnCallsToTheBridge(t *testing.T) {
	key, contract, dollar := evmtest.Key(1), common.Address{0xb}, common.Address{0xd}
	var pool []*types.Transaction
	add := func(signer Key, to common.Address, data []byte) {
		pool = append(pool, must.Get(keys.SignTx(signer, &types.DynamicFeeTx{
			ChainID: common.Big1, Nonce: uint64(len(pool)), GasTipCap: common.Big2, GasFeeCap: common.Big32, Gas: 90_000, To: &to, Value: common.Big3, Data: data,
		})))
	}
	add(key, dollar, token.PackApprove(contract, common.Big1))
	add(key, contract, aPayment)
	add(key, dollar, token.PackApprove(creditor, common.Big1))
	add(key, creditor, nil)
	add(evmtest.Key(2), contract, aPayment) // The node made this one up.

	var block uint64
	baseFee, replaced := big.NewInt(params.GWei), map[uint64]bool{}
	l := stubEndpoint(t, len(pool), func(tx *types.Transaction) error {
		if nonce := tx.Nonce(); nonce < uint64(len(pool)) {
			old := pool[nonce]
			if replaced[nonce] = true; *tx.To() != *old.To() || !bytes.Equal(tx.Data(), old.Data()) || tx.Value().Cmp(old.Value()) != 0 ||
				tx.Gas() != old.Gas() || tx.GasFeeCap().Cmp(baseFee) < 0 {
				t.Errorf("it replaced nonce %d with %s", nonce, must.Get(tx.MarshalJSON()))
			}
		}
		return nil
	}, pool...)
	l.contract, l.Token = contract, dollar
	var sent attempts
	call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
	for ; block < 12; block++ {
		must.NoError(t, l.attempt(t.Context(), accountOf(key), call, ethrpc.Header{Number: block, BaseFee: baseFee}, &sent))
		if block < abandonedAfterBlocks && len(replaced) > 0 {
			t.Fatalf("after %d blocks it replaced what another run may still be sending", block)
		}
	}
	if !maps.Equal(replaced, map[uint64]bool{0: true, 1: true}) {
		t.Errorf("it replaced the nonces %v", replaced)
	}
}

func TestANodeThatFailsDoesNotRaiseTheFee(t *testing.T) {
	var tips []*big.Int
	l := stubEndpoint(t, 0, func(tx *types.Transaction) error {
		if tips = append(tips, tx.GasTipCap()); len(tips) < 12 {
			return errors.New("rate limit exceeded")
		}
		return nil
	})
	var sent attempts
	call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
	for block := uint64(0); !sent.accepted; block++ {
		_ = l.attempt(t.Context(), accountOf(evmtest.Key(1)), call, ethrpc.Header{Number: block, BaseFee: big.NewInt(params.GWei)}, &sent)
	}
	if first, last := tips[0], tips[len(tips)-1]; last.Cmp(first) != 0 {
		t.Errorf("the tip rose from %s to %s wei", first, last)
	}
}

// An earlier run has left a transaction in the pool that cannot pay the base fee any more, and the node hides its pool.
func TestARetryGetsPastTheStuckTransactionOfAnEarlierRun(t *testing.T) {
	replaced := false
	l := stubEndpoint(t, 1, func(tx *types.Transaction) error { replaced = replaced || tx.Nonce() == 0; return nil })
	var sent attempts
	call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
	for block := range uint64(60) {
		must.NoError(t, l.attempt(t.Context(), accountOf(evmtest.Key(1)), call, ethrpc.Header{Number: block, BaseFee: big.NewInt(params.GWei)}, &sent))
	}
	var found error
	if !replaced {
		found = fmt.Errorf("after 60 blocks: %w", sent.blocked)
	}
	knownbug.Expect(t, "clients-13", "with nonce 0", found)
}

// The node serves no txpool method, but gives a transaction by its sender and nonce.
func TestARetryFindsTheStuckTransactionByItsNonce(t *testing.T) {
	contract := common.Address{0xb}
	for to, want := range map[common.Address]bool{contract: true, creditor: false} {
		var replaced atomic.Bool
		accept := func(tx *types.Transaction) error { replaced.CompareAndSwap(false, tx.Nonce() == 0); return nil }
		l := endpointAt(t, stubNode(t, 1, accept, pooledCall(0, to, common.Big32))+"/by-nonce")
		l.contract = contract
		if attemptFor(t, l, new(attempts), 0, 18, 1); replaced.Load() != want {
			t.Errorf("it replaced the call to %s: %t", to, replaced.Load())
		}
	}
}

// A large batch at twice a base fee of 50 gwei would cost more than geth's cap of 1 ETH, but it can pay the base fee.
func TestAFeeThatTheNodeCapsIsLoweredAndNotBumped(t *testing.T) {
	l := stubEndpoint(t, 0, bridgetest.FeeCap(1))
	var sent attempts
	attempt := func(baseFeeGwei int64) error {
		call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
		return l.attempt(t.Context(), accountOf(evmtest.Key(1)), call, ethrpc.Header{BaseFee: big.NewInt(baseFeeGwei * params.GWei)}, &sent)
	}
	for range 2 {
		if attempt(100) == nil {
			t.Fatal("it sent a transaction that cannot pay the base fee")
		}
	}
	if err := attempt(50); err != nil || sent.bumps > 0 {
		t.Fatalf("after %d fee bumps: %v", sent.bumps, err)
	}
}

var aPayment = vault.PackDepositMany(nil, common.Hash{})

func pooledCall(nonce uint64, to common.Address, feeCap *big.Int) *types.Transaction {
	return must.Get(keys.SignTx(evmtest.Key(1), &types.DynamicFeeTx{
		ChainID: common.Big1, Nonce: nonce, GasTipCap: new(big.Int).Rsh(feeCap, 4), GasFeeCap: feeCap, Gas: 90_000, To: &to, Data: aPayment,
	}))
}

// attemptFor makes an attempt in each of so many blocks.
func attemptFor(t *testing.T, l *endpoint, sent *attempts, from, blocks uint64, baseFeeGwei int64) {
	call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
	for block := range blocks {
		head := ethrpc.Header{Number: from + block, BaseFee: big.NewInt(baseFeeGwei * params.GWei)}
		must.NoError(t, l.attempt(t.Context(), accountOf(evmtest.Key(1)), call, head, sent))
	}
}

// Something else of the account's is stuck. Behind it wait an earlier run's payment and this one, which both offer enough.
func TestWaitingBehindAnotherNonceDoesNotRaiseTheFee(t *testing.T) {
	contract, last := common.Address{0xb}, map[uint64]*types.Transaction{}
	pool := []*types.Transaction{pooledCall(0, creditor, common.Big32), pooledCall(1, contract, big.NewInt(3*params.GWei))}
	accept := func(tx *types.Transaction) error { last[tx.Nonce()] = tx; return nil }
	l := stubEndpoint(t, 2, accept, pool...)
	l.contract = contract
	var sent attempts
	attemptFor(t, l, &sent, 0, 1, 1)
	first := last[2]
	l = stubEndpoint(t, 3, accept, pool...)
	l.contract = contract
	attemptFor(t, l, &sent, 1, 120, 1)
	if last[1] != nil || last[2] != first {
		t.Errorf("the tip rose from %s to %s wei; the earlier payment was replaced: %t", first.GasTipCap(), last[2].GasTipCap(), last[1] != nil)
	}
	attemptFor(t, l, &sent, 121, 12, 10)
	for nonce := uint64(1); nonce <= 2; nonce++ {
		if tx := last[nonce]; tx == nil || tx.GasFeeCap().Cmp(big.NewInt(10*params.GWei)) < 0 {
			t.Errorf("nonce %d was not raised to the new base fee", nonce)
		}
	}
}

// The account's wallet has cancelled a payment, and one node has not heard of that.
func TestARetryDoesNotBringBackWhatWasCancelled(t *testing.T) {
	contract := common.Address{0xb}
	payment := pooledCall(0, contract, common.Big32)
	for other, want := range map[*types.Transaction]bool{
		pooledCall(0, evmtest.Key(1).Address(), common.Big256): false,
		pooledCall(0, contract, common.Big256):                 true, // the same call, which is no reason to stop
	} {
		var replaced atomic.Bool
		accept := func(tx *types.Transaction) error { replaced.CompareAndSwap(false, tx.Nonce() == 0); return nil }
		l := endpointAt(t, stubNode(t, 1, accept, payment), stubNode(t, 1, accept, other), stubNode(t, 1, accept))
		l.contract = contract
		if attemptFor(t, l, new(attempts), 0, 18, 1); replaced.Load() != want {
			t.Errorf("with a transaction to %s on another node, it replaced the nonce: %t", other.To(), replaced.Load())
		}
	}
}

// Such an account usually approves and pays in one transaction, and a payee can choose an address that looks like a selector.
func TestASmartAccountsPlainPaymentIsNotSpedUp(t *testing.T) {
	key, contract, dollar, safe := evmtest.Key(1), common.Address{0xb}, common.Address{0xd}, common.Address{0x5}
	l := &endpoint{contract: contract}
	l.ChainID, l.Token = 1, dollar
	approval, lookalike := slices.Concat(dollar[:], token.PackApprove(contract, common.Big1)), common.BytesToAddress(aPayment[:4])
	for name, calls := range map[string][][]byte{
		"an approval and a deposit": {approval, contract[:], vault.PackDeposit(bindings.IVaultDeposit{Amount: common.Big1})},
		"a batch and a transfer":    {contract[:], aPayment, dollar[:], token.PackTransfer(creditor, common.Big1)},
		"a burn to a lookalike":     {contract[:], minter.PackBurn(bindings.IMinterBurn{Recipient: lookalike, Amount: common.Big1, ChainId: common.Big1})},
	} {
		tx := must.Get(keys.SignTx(key, &types.DynamicFeeTx{ChainID: common.Big1, To: &safe, Data: slices.Concat(calls...)}))
		if l.isCallOf(SmartAccount{Account: safe, Key: key}, tx) {
			t.Errorf("%s is sped up", name)
		}
	}
}

// A program that sent one of the others would see its hash vanish, and might pay again.
func TestOnlyACallThatPaysOnceIsSpedUp(t *testing.T) {
	key, contract, dollar, safe := evmtest.Key(1), common.Address{0xb}, common.Address{0xd}, common.Address{0x5}
	l := &endpoint{contract: contract}
	l.ChainID, l.Token = 1, dollar
	for name, c := range map[string]struct {
		Call
		want bool
	}{
		"a batch":         {Call{To: contract, Data: aPayment}, true},
		"a debt":          {Call{To: contract, Data: vault.PackPayDebt(creditor)}, true},
		"an approval":     {Call{To: dollar, Data: token.PackApprove(contract, common.Big1)}, true},
		"a plain deposit": {Call{To: contract, Data: vault.PackDeposit(bindings.IVaultDeposit{Amount: common.Big1})}, false},
		"a transfer":      {Call{To: dollar, Data: token.PackTransfer(creditor, common.Big1)}, false},
	} {
		wrapped := Call{To: safe, Data: slices.Concat([]byte("exec"), common.LeftPadBytes(c.To[:], 32), c.Data)}
		for account, call := range map[common.Address]Call{key.Address(): c.Call, safe: wrapped} {
			tx := must.Get(keys.SignTx(key, &types.DynamicFeeTx{ChainID: common.Big1, To: &call.To, Data: call.Data}))
			if l.isCallOf(SmartAccount{Account: account, Key: key}, tx) != c.want {
				t.Errorf("%s of %s is sped up: %t", name, account, !c.want)
			}
		}
	}
}

// The first node takes every transaction, and passes none on. The others refuse what may cost over 0.01 of a coin.
func TestOneNodeOfThreeCannotHideTheOthersFeeCap(t *testing.T) {
	t.Parallel()
	var taken atomic.Bool
	capped := stubNode(t, 0, func(tx *types.Transaction) error {
		if tx.Cost().Cmp(big.NewInt(params.Ether/100)) > 0 {
			return errors.New("tx fee (0.03 ether) exceeds the configured cap (0.01 ether)")
		}
		taken.Store(true)
		return nil
	})
	l := endpointAt(t, capped, capped, stubNode(t, 0, func(*types.Transaction) error { return nil }))
	var sent attempts
	call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
	for block := uint64(0); block < 60 && !taken.Load(); block++ {
		_ = l.attempt(t.Context(), accountOf(evmtest.Key(1)), call, ethrpc.Header{Number: block, BaseFee: big.NewInt(params.GWei / 2)}, &sent)
	}
	if !taken.Load() {
		t.Error("after 60 blocks no good node has taken it")
	}
}
