package load

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/scenario"
)

// The fees never vary, so that a transfer keeps its hash however often it is signed.
var (
	tip    = big.NewInt(params.GWei)
	feeCap = big.NewInt(1000 * params.GWei)
)

// transferGas is about twice what the first transfer in an empty lane needs.
const transferGas = 250_000

// wallet signs for every user on one ledger.
type wallet struct {
	signer   types.Signer
	bridge   common.Address
	calldata func(to common.Address, amount *big.Int) []byte
}

func newWallet(chain scenario.Chain, ledgers [2]Ledger) wallet {
	vault, minter := bindings.NewVault(), bindings.NewMinter()
	ashgroveID := new(big.Int).SetUint64(ledgers[scenario.Ashgrove].ChainID)
	return wallet{
		signer: types.LatestSignerForChainID(new(big.Int).SetUint64(ledgers[chain].ChainID)),
		bridge: ledgers[chain].Bridge,
		calldata: func(to common.Address, amount *big.Int) []byte {
			if chain == scenario.Ashgrove {
				return vault.PackDeposit(bindings.IVaultDeposit{Recipient: to, Amount: amount})
			}
			return minter.PackBurn(bindings.IMinterBurn{ChainId: ashgroveID, Recipient: to, Amount: amount})
		},
	}
}

func (w wallet) sign(o order) (hash common.Hash, raw []byte) {
	unsigned := &types.DynamicFeeTx{ChainID: w.signer.ChainID(), Nonce: o.Nonce, GasTipCap: tip, GasFeeCap: feeCap}
	if o.filler == 0 {
		unsigned.To, unsigned.Gas = &w.bridge, transferGas
		unsigned.Data = w.calldata(o.To, new(big.Int).SetUint64(o.Amount))
	} else {
		// A filler may be dropped too, and the gas limit gives the next one another hash.
		unsigned.To, unsigned.Gas = &o.From, params.TxGas+uint64(o.filler)
	}
	tx := types.MustSignNewTx(o.Sender.Key(), w.signer, unsigned)
	raw, err := tx.MarshalBinary()
	if err != nil {
		panic(err) // every field is ours
	}
	return tx.Hash(), raw
}
