//go:build anvil

package anvil

import (
	"encoding/json"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/thirdparty"
)

// The issuer's first transactions create these, so that they have the same addresses on both ledgers.
var (
	safeLogic, safeFactory = crypto.CreateAddress(issuer, 0), crypto.CreateAddress(issuer, 1)
	safeHandler, multiSend = crypto.CreateAddress(issuer, 2), crypto.CreateAddress(issuer, 3)
)

// safeOwners own every Safe, and any two of them can sign for it.
var safeOwners = []keys.Key{evmtest.Key("owner 1"), evmtest.Key("owner 2"), evmtest.Key("owner 3")}

// createSafes deploys Safe's contracts, and then a Safe for the admin and another for a customer.
func (l *ledger) createSafes() (admin, customer common.Address) {
	c, none := l.contracts, common.Address{}
	setup := c.Safe.Pack("setup", evmtest.Addresses(safeOwners...), common.Big2, none, []byte{}, safeHandler, none, common.Big0, none)
	receipts := l.transactAll([]thirdparty.Tx{
		{Data: c.Safe.Creation()}, {Data: c.SafeFactory.Creation()}, {Data: c.FallbackHandler.Creation()}, {Data: c.MultiSend.Creation()},
		{To: &safeFactory, Data: c.SafeFactory.Pack("createProxyWithNonce", safeLogic, setup, common.Big0)},
		{To: &safeFactory, Data: c.SafeFactory.Pack("createProxyWithNonce", safeLogic, setup, common.Big1)},
	})
	return receipts[4].Logs[0].Address, receipts[5].Logs[0].Address
}

// govern runs an admin command. If the admin is a Safe, the command writes files and the Safe executes them.
func (w *world) govern(args ...string) {
	w.t.Helper()
	admin := w.parties["admin"]
	if w.contracts == nil {
		admin.expect(0, "done in block", slices.Concat([]string{"admin"}, args, []string{"--send"})...)
		return
	}
	dir := filepath.Join(w.t.TempDir(), "batches")
	admin.expect(0, "Transaction Builder", slices.Concat([]string{"admin"}, args, []string{"--safe-dir", dir})...)
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	w.must(err)
	for _, file := range files {
		w.executeBatch(admin.account, file)
	}
}

// executeBatch does with a file what the Transaction Builder does: the Safe delegates to MultiSend, which makes the calls.
func (w *world) executeBatch(safe common.Address, file string) {
	w.t.Helper()
	var batch struct {
		ChainID      string
		Transactions []struct {
			To    common.Address
			Value int64 `json:",string"`
			Data  hexutil.Bytes
		}
	}
	w.must(json.Unmarshal([]byte(w.read(file)), &batch))
	l := map[string]*ledger{fmt.Sprint(w.ashgrove.ChainID): w.ashgrove, fmt.Sprint(w.brindle.ChainID): w.brindle}[batch.ChainID]

	const call, delegateCall uint8 = 0, 1
	word := func(n int64) []byte { return common.BigToHash(big.NewInt(n)).Bytes() }
	var calls []byte
	for _, tx := range batch.Transactions {
		calls = slices.Concat(calls, []byte{call}, tx.To[:], word(tx.Value), word(int64(len(tx.Data))), tx.Data)
	}
	c, zero, none := w.contracts, common.Big0, common.Address{}
	fields := []any{multiSend, zero, c.MultiSend.Pack("multiSend", calls), delegateCall, zero, zero, zero, none, none}
	digest := l.word(safe, c.Safe.Pack("getTransactionHash", append(fields, l.word(safe, c.Safe.Pack("nonce")).Big())...))
	input := c.Safe.Pack("execTransaction", append(fields, evmtest.Sign(digest, safeOwners[:2]...))...)
	w.eventually(func() error { // It reverts until its timelock is over.
		return l.client.Call(nil, "eth_call", map[string]any{"to": safe, "input": hexutil.Bytes(input)}, "latest")
	})
	l.transact(&safe, input)
}

// signForSafe returns the ERC-1271 signature of a Safe, whose owners sign a message that wraps the digest.
func (l *ledger) signForSafe(safe common.Address, digest common.Hash) []byte {
	wrapped := l.word(safeHandler, l.contracts.FallbackHandler.Pack("getMessageHashForSafe", safe, digest[:]))
	return evmtest.Sign(wrapped, safeOwners[:2]...)
}
