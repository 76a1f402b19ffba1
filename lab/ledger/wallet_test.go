package ledger_test

import (
	"context"
	"crypto/ecdsa"
	"math/big"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

// The counter adds one to slot 0 and logs the call's data. Called with no data, it returns slot 0.
var (
	counter     = common.HexToAddress("0xc0ffee")
	counterCode = common.FromHex("36600c575f545f5260205ff35b5f546001015f55365f5f37365fa000")
	signer      = types.LatestSignerForChainID(big.NewInt(1337))
)

type wallet struct {
	key     *ecdsa.PrivateKey
	address common.Address
	nonce   uint64
}

func newWallet(index int) *wallet {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256(big.NewInt(int64(index)).Bytes()))
	return &wallet{key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

// funded has the counter, and coin for wallets 0 to 9.
func funded() types.GenesisAlloc {
	alloc := types.GenesisAlloc{counter: {Code: counterCode}}
	for i := range 10 {
		alloc[newWallet(i).address] = types.Account{Balance: new(big.Int).Lsh(common.Big1, 90)}
	}
	return alloc
}

// next signs the wallet's next call of the counter.
func (w *wallet) next(changes ...func(*types.DynamicFeeTx)) *types.Transaction {
	tx := &types.DynamicFeeTx{
		Nonce: w.nonce, To: &counter, Gas: 100_000, Data: []byte{1},
		GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(100 * params.GWei),
	}
	w.nonce++
	for _, change := range changes {
		change(tx)
	}
	return types.MustSignNewTx(w.key, signer, tx)
}

func dial(t testing.TB, url string) *ethclient.Client {
	t.Helper()
	client := must.Get(ethclient.Dial(url))
	t.Cleanup(client.Close)
	return client
}

func send(t testing.TB, client *ethclient.Client, tx *types.Transaction) *types.Transaction {
	t.Helper()
	must.NoError(t, client.SendTransaction(t.Context(), tx))
	return tx
}

func awaitReceipt(t testing.TB, client *ethclient.Client, tx *types.Transaction) (receipt *types.Receipt) {
	t.Helper()
	ledgertest.Eventually(t, "the receipt of "+tx.Hash().Hex(), func() bool {
		var err error
		receipt, err = client.TransactionReceipt(t.Context(), tx.Hash())
		return err == nil
	})
	return receipt
}

func statusOf(t testing.TB, client *ethclient.Client, tx common.Hash) (status ledger.TransactionStatus) {
	t.Helper()
	must.NoError(t, client.Client().Call(&status, "lab_transactionStatus", tx))
	return status
}

// history is everything that the feed has delivered.
type history struct {
	mu           sync.Mutex
	publications []control.Publication
}

func record(t testing.TB, l control.Ledger) *history {
	h := &history{}
	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() {
		err := l.Follow(ctx, func(p control.Publication) error {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.publications = append(h.publications, p)
			return nil
		})
		if ctx.Err() == nil {
			t.Error("the feed failed:", err)
		}
	})
	t.Cleanup(func() { cancel(); following.Wait() })
	return h
}

// through waits for the publications up to seq.
func (h *history) through(t testing.TB, seq uint64) (all []control.Publication) {
	t.Helper()
	ledgertest.Eventually(t, "the feed", func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		all = h.publications
		return uint64(len(all)) >= seq
	})
	return all[:seq]
}
