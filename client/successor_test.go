package client

import (
	"errors"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// replaceVault hands a Vault over to a new one. It returns that, as a deployment file would name it.
func replaceVault(t *testing.T, w *audittest.World, old protocol.End, deployer common.Address) protocol.End {
	next, handOver := closeVault(t, w, old, deployer)
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: old.Bridge, Data: handOver}))
	return next
}

// closeVault returns a successor, and the call that hands over to it.
func closeVault(t *testing.T, w *audittest.World, old protocol.End, deployer common.Address) (protocol.End, []byte) {
	next, settings := audittest.Deployment, audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
	settings.Predecessor, next.Ashgrove.Bridge = old.Bridge, crypto.CreateAddress(deployer, 0)
	w.Must(w.Ashgrove.Mine(evmtest.Creation(deployer, settings.CreationCode(next.Route(protocol.Deposits)))))
	next.Ashgrove.DeployedAt = w.Ashgrove.Tip().Number
	call := func(to common.Address, data []byte) {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: to, Data: data}))
	}
	call(w.Status(protocol.Ashgrove).Governance, bridge.Governance.PackSchedule(old.Bridge, vault.PackClose(next.Ashgrove.Bridge)))
	call(old.Bridge, vault.PackClose(next.Ashgrove.Bridge))
	digest := must.Get(bridge.View(t.Context(), w.Ashgrove, old.Bridge, w.Ashgrove.Tip().Hash, vault.PackHandoverDigest(), vault.UnpackHandoverDigest))
	return next.Ashgrove, vault.PackHandOver(evmtest.Sign(digest, audittest.Signers...))
}

// The first of three Vaults parks two payouts and pays one. The second pays the other.
func TestThePaymentOfAnInheritedDebtIsNotDenied(t *testing.T) {
	t.Parallel()
	w, other := audittest.New(t, sender), common.Address{8}
	for _, to := range []common.Address{creditor, other} {
		w.Issue(token.PackBlacklist(to))
		w.Send(protocol.Payouts, sender, to, protocol.Unit)
		w.Relay()
		w.Issue(token.PackUnBlacklist(to))
	}
	unrelated, vaults := w.Ashgrove.Tip().Logs[0].TxHash, []protocol.End{w.End(protocol.Ashgrove).End}
	var payments []common.Hash
	for i, to := range []common.Address{other, creditor} {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: sender, To: vaults[i].Bridge, Data: vault.PackPayDebt(to)}))
		payments = append(payments, w.Ashgrove.Tip().Logs[0].TxHash)
		vaults = append(vaults, replaceVault(t, w, vaults[i], common.Address{0x5a, byte(i)}))
	}
	sound := served(t, w.Ashgrove)
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"id":1,"error":{"code":-32000,"message":"response too large"}}`)
	}))
	t.Cleanup(refusing.Close)
	withoutReceipts := evmtest.Balance(t, func(r evmtest.Request) string {
		if r.Method == "eth_getTransactionReceipt" {
			return refusing.URL
		}
		return sound
	})
	ask := func(url string, vault int, tx common.Hash) ([]transfer.Transfer, error) {
		c := dialed(t, w, url)
		c.ashgrove.End, c.ashgrove.contract = vaults[vault], vaults[vault].Bridge
		return c.Status(t.Context(), tx)
	}
	for _, url := range []string{sound, withoutReceipts} {
		for vault := range 2 {
			_, err := ask(url, vault, payments[1])
			if !errors.Is(err, ErrCannotTell) || errors.Is(err, ErrUnknown) || !strings.Contains(err.Error(), "by its ID or its burn") {
				t.Errorf("for Vault %d, the inherited debt's payment gives %v", vault, err)
			}
		}
		if got, err := ask(url, 0, payments[0]); err != nil || len(got) != 1 || got[0].Stage != transfer.Released {
			t.Errorf("the first Vault's own payment gives %+v: %v", got, err)
		}
	}
	for vault, tx := range []common.Hash{unrelated, payments[0], payments[1]} {
		if _, err := ask(sound, vault, tx); !errors.Is(err, ErrUnknown) {
			t.Errorf("for Vault %d, a transaction that paid none of its payouts gives %v", vault, err)
		}
	}
	c := dialed(t, w, sound)
	got := must.Get(c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: 1}))
	if got.Destination.Hash != payments[1] {
		t.Errorf("by its ID, the payout is %+v", got)
	}
}

// In one transaction, the admin has a Vault pay one debt and hand over, and its successor pay another.
func TestAHandoverBetweenTwoPaymentsIsNotListedInPart(t *testing.T) {
	t.Parallel()
	w, other := audittest.New(t, sender), common.Address{8}
	for _, to := range []common.Address{creditor, other} {
		w.Issue(token.PackBlacklist(to))
		w.Send(protocol.Payouts, sender, to, protocol.Unit)
		w.Relay()
		w.Issue(token.PackUnBlacklist(to))
	}
	old := w.End(protocol.Ashgrove).End
	next, handOver := closeVault(t, w, old, common.Address{0x5a})
	// This code makes each call in its input: a word for the address, a word for the length, and the data.
	batcher := common.FromHex("60005b8060200135808260400160003760006000826000600086355af1500160400180361160025700")
	call := func(to common.Address, data []byte) []byte {
		return slices.Concat(addressTopic(to).Bytes(), common.BigToHash(big.NewInt(int64(len(data)))).Bytes(), data)
	}
	calls := slices.Concat(call(old.Bridge, vault.PackPayDebt(other)), call(old.Bridge, handOver), call(next.Bridge, vault.PackPayDebt(creditor)))
	w.Must(w.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(audittest.Admin, batcher, 0) }}))
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: sender, To: audittest.Admin, Data: calls}))
	tx, c := w.Ashgrove.Tip().Logs[0].TxHash, dialed(t, w, served(t, w.Ashgrove))
	for number := range uint64(2) {
		got := must.Get(c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: 1 + number}))
		if got.Stage != transfer.Released || got.Destination.Hash != tx {
			t.Fatalf("by its ID, a payout is %+v", got)
		}
	}
	sound := served(t, w.Ashgrove)
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"id":1,"error":{"code":-32000,"message":"response too large"}}`)
	}))
	t.Cleanup(refusing.Close)
	withoutReceipts := evmtest.Balance(t, func(r evmtest.Request) string {
		if r.Method == "eth_getTransactionReceipt" {
			return refusing.URL
		}
		return sound
	})
	for i, url := range []string{sound, withoutReceipts} {
		c := dialed(t, w, url)
		got, err := c.Status(t.Context(), tx)
		if !errors.Is(err, ErrCannotTell) || !strings.Contains(err.Error(), "through a later Vault") {
			t.Errorf("with node %d, the status lists %d of the 2 payouts: %v", i, len(got), err)
		}
	}

	t.Run("with the successor's logs from a node that lags", func(t *testing.T) {
		lagging := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, `{"id":1,"result":[]}`)
		}))
		t.Cleanup(lagging.Close)
		c := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
			// The search for the other debt's payments, which names its creditor, goes to the sound node.
			names := func(a common.Address) bool {
				return strings.Contains(strings.ToLower(string(r.Params[0])), common.Bytes2Hex(a[:]))
			}
			if r.Method == "eth_getLogs" && names(next.Bridge) && !names(other) {
				return lagging.URL
			}
			return withoutReceipts
		}))
		got, err := c.Status(t.Context(), tx)
		if !errors.Is(err, ErrCannotTell) || !strings.Contains(err.Error(), "through a later Vault") {
			t.Errorf("the status lists %d of the 2 payouts: %v", len(got), err)
		}
	})

	t.Run("without the state of its block", func(t *testing.T) {
		block := w.Ashgrove.Tip().Logs[0].BlockHash.Hex()
		w.Ashgrove.Pass(1)
		sound := served(t, w.Ashgrove)
		c := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
			if r.Method == "eth_getTransactionReceipt" || r.Method == "eth_call" && strings.Contains(string(r.Params[1]), block) {
				return refusing.URL
			}
			return sound
		}))
		got, err := c.Status(t.Context(), tx)
		if !errors.Is(err, ErrCannotTell) || !strings.Contains(err.Error(), "through a later Vault") {
			t.Errorf("the status lists %d of the 2 payouts: %v", len(got), err)
		}
	})
}
