package chain

import (
	"crypto/ecdsa"
	"maps"
	"math/big"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/statedir"
)

func TestTheDeadlineLeavesOutNothingThatFitsABlockOfEthereum(t *testing.T) {
	t.Parallel()
	first, second := must.Get(crypto.GenerateKey()), must.Get(crypto.GenerateKey())
	funds := types.Account{Balance: big.NewInt(9 * params.Ether)}
	genesis := filepath.Join(t.TempDir(), "genesis")
	must.Get(statedir.Write(genesis, maps.All(types.GenesisAlloc{
		crypto.PubkeyToAddress(first.PublicKey): funds, crypto.PubkeyToAddress(second.PublicKey): funds,
	})))
	chain := must.Get(Open(Config{DataDir: t.TempDir(), GenesisDir: genesis, ChainID: 1, GasLimit: 2_000_000_000, CacheMiB: 16}))
	defer func() { must.NoError(t, chain.Close()) }()
	sign := func(key *ecdsa.PrivateKey, nonce uint64, code []byte) *types.Transaction {
		return types.MustSignNewTx(key, chain.signer, &types.LegacyTx{Nonce: nonce, Data: code, Gas: params.MaxTxGas, GasPrice: big.NewInt(params.GWei)})
	}
	for name, c := range map[string]struct {
		code []byte
		want int
	}{
		"cheap":     {nil, 6},
		"much gas":  {[]byte{byte(vm.INVALID)}, 4},
		"much work": {times(110_000, func(p *program.Program) { p.Op(vm.DUP1, vm.DUP1, vm.TSTORE) }), 2},
	} {
		var txs []*types.Transaction
		for nonce := range uint64(5) {
			txs = append(txs, sign(first, nonce, c.code))
		}
		draft := must.Get(chain.Draft(chain.Head(), 1, 1))
		draft.Fill(append(txs, sign(second, 0, nil)), time.Now())
		if got := len(must.Get(draft.Seal()).Transactions()); got != c.want {
			t.Errorf("%s: the block took %d transactions, not %d", name, got, c.want)
		}
	}
}
