package ethrpc

import (
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
)

// worded is a node's error reply.
type worded string

func (w worded) Error() string { return string(w) }
func (worded) ErrorCode() int  { return -32000 }

// The words are those of geth, anvil, Besu, Erigon, Nethermind, Reth, Nitro and providers. Each must be taken for one kind alone.
func TestEachClientsWordsAreUnderstood(t *testing.T) {
	kinds := map[string]struct {
		is    func(error) bool
		words []worded
	}{
		"underpriced": {IsUnderpriced, []worded{
			"transaction underpriced", "transaction gas price below minimum: gas tip cap 1, minimum needed 2",
			"Gas price below configured minimum gas price", "Gas price below current base fee", "FeeTooLowToCompete",
			"transaction priority fee below minimum required priority fee 2", "max fee per gas less than block base fee",
			"gas price too low", "tip is lower than the minimum",
		}},
		"known": {IsAlreadyKnown, []worded{"already known", "Known transaction", "existing txn with same hash", "existing tx with same hash"}},
		"unaffordable": {IsUnaffordable, []worded{
			"insufficient funds for gas * price + value", "Upfront gas cost exceeds account balance", "Upfront cost exceeds account balance",
			"InsufficientFunds, Account balance: 0, cumulative cost: 1",
		}},
		"gas too low": {IsGasTooLow, []worded{"intrinsic gas too low", "Intrinsic gas exceeds gas limit", "IntrinsicGas"}},
		"too large": {IsGasTooHigh, []worded{
			"transaction gas limit too high (cap: 1, tx: 2)", "Transaction gas limit cap exceeded", "gas limit is too high",
			"gas limit reached, Gas limit: 1, gas limit of rejected tx: 2", "TxGasLimitCapExceeded: Gas limit 2 exceeded cap of 1.",
			"GasLimitExceeded", "exceeds max transaction gas limit", "oversized data",
			"intrinsic gas too high -- tx.gas_limit > env.block.gas_limit",
		}},
		"over the fee cap": {IsOverFeeCap, []worded{"tx fee (2.00 ether) exceeds the configured cap (1.00 ether)", "Transaction fee cap exceeded"}},
		"nonce used":       {isNonceUsed, []worded{"nonce too low", "OldNonce, Current nonce: 2, nonce of rejected tx: 1"}},
		"rate limit": {isRateLimit, []worded{
			"Rate limit exceeded", "50/second request limit reached", "Your app has exceeded its compute units per second capacity",
		}},
		"unexplained": {IsUnexplained, []worded{"txpool is full", "Transaction nonce is too distant from current sender nonce", "no"}},
	}
	for _, said := range kinds {
		for _, words := range said.words {
			for name, kind := range kinds {
				if want := slices.Contains(kind.words, words); kind.is(words) != want {
					t.Errorf("%q is taken for %s: %t", words, name, !want)
				}
			}
		}
	}
}

func TestARevertWithoutAReasonMayBeALackOfGas(t *testing.T) {
	for words, want := range map[worded]bool{
		"execution reverted": true, "Execution reverted": true, "execution reverted: revert": true, "execution reverted: paused": false,
	} {
		if IsOutOfGas(words) != want {
			t.Errorf("%q is taken for a lack of gas: %t", words, !want)
		}
	}
}

func TestAProxysRefusalsAreUnderstood(t *testing.T) {
	if limited := (rpc.HTTPError{StatusCode: http.StatusForbidden, Body: []byte("rate limit exceeded")}); !IsTransient(limited) {
		t.Error("a rate limit with another status than 429 is not retried")
	}
	if !IsGasTooHigh(rpc.HTTPError{StatusCode: http.StatusRequestEntityTooLarge}) {
		t.Error("a limit on a request's size does not call for a smaller transaction")
	}
	if IsUnexplained(rpc.HTTPError{StatusCode: http.StatusUnauthorized}) {
		t.Error("a wrong API key is taken for a fault in the transaction")
	}
}
