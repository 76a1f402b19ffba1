package load

import (
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// The fees never vary, so that a transfer keeps its hash however often it is signed.
var (
	tip    = big.NewInt(params.GWei)
	feeCap = big.NewInt(1000 * params.GWei)
)

var (
	vault, minter = bindings.NewVault(), bindings.NewMinter()
	ashgroveID    = new(big.Int).SetUint64(genesis.Deployment.Ashgrove.ChainID)
)

// transaction is a single transfer, or an app's batch.
type transaction struct {
	transfers []scenario.Transfer
	sequence  common.Hash // of a batch: what References will hold for the app after its earlier batches
}

// transactionsOf splits a schedule. An app knows its own references, so it need not wait for one batch to send the next.
func transactionsOf(transfers []scenario.Transfer) (all []transaction) {
	histories := map[scenario.User]common.Hash{}
	for len(transfers) > 0 {
		size := 1
		for size < len(transfers) && transfers[size].Nth > 0 {
			size++
		}
		tx := transaction{transfers: transfers[:size]}
		if first := transfers[0]; first.Batched {
			history := histories[first.Sender].Bytes()
			tx.sequence = crypto.Keccak256Hash(history, common.Hash{}.Bytes()) // An app makes no authorizations.
			for _, t := range tx.transfers {
				history = append(history, referenceOf(t).Bytes()...)
			}
			histories[first.Sender] = crypto.Keccak256Hash(history)
		}
		all, transfers = append(all, tx), transfers[size:]
	}
	return all
}

// referenceOf gives a batched transfer a hash for a reference, whose calldata costs as much as a real one's.
func referenceOf(t scenario.Transfer) common.Hash {
	if !t.Batched {
		return common.Hash{}
	}
	return crypto.Keccak256Hash(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.Nonce), uint64(t.Nth)))
}

// wallet signs for every user on one ledger.
type wallet struct {
	chain  protocol.Side
	signer types.Signer
	bridge common.Address
}

func newWallet(chain protocol.Side) wallet {
	end := genesis.Deployment.End(chain)
	return wallet{chain, types.LatestSignerForChainID(new(big.Int).SetUint64(end.ChainID)), end.Bridge}
}

func (w wallet) calldata(tx transaction) []byte {
	var deposits []bindings.IVaultDeposit
	var burns []bindings.IMinterBurn
	for _, t := range tx.transfers {
		amount, ref := new(big.Int).SetUint64(t.Amount), referenceOf(t)
		deposits = append(deposits, bindings.IVaultDeposit{Recipient: t.To, Amount: amount, Ref: ref})
		burns = append(burns, bindings.IMinterBurn{ChainId: ashgroveID, Recipient: t.To, Amount: amount, Ref: ref})
	}
	switch isDeposit, isBatch := w.chain == protocol.Ashgrove, tx.transfers[0].Batched; {
	case isDeposit && isBatch:
		return vault.PackDepositMany(deposits, tx.sequence)
	case isDeposit:
		return vault.PackDeposit(deposits[0])
	case isBatch:
		return minter.PackBurnMany(burns, tx.sequence)
	default:
		return minter.PackBurn(burns[0])
	}
}

func (w wallet) sign(o order) (hash common.Hash, raw []byte) {
	first := o.transfers[0]
	unsigned := &types.DynamicFeeTx{ChainID: w.signer.ChainID(), Nonce: first.Nonce, GasTipCap: tip, GasFeeCap: feeCap}
	// A filler may be dropped too, and the gas limit gives the next one another hash.
	switch {
	case first.Batched:
		unsigned.To, unsigned.Data = &w.bridge, w.calldata(o.transaction)
		unsigned.Gas = uint64(scenario.TransferGas + len(o.transfers)*scenario.BatchedGas - o.filler)
	case o.filler == 0:
		unsigned.To, unsigned.Data, unsigned.Gas = &w.bridge, w.calldata(o.transaction), scenario.TransferGas
	default:
		unsigned.To, unsigned.Gas = &first.From, params.TxGas+uint64(o.filler)
	}
	tx := types.MustSignNewTx(first.Sender.Key(), w.signer, unsigned)
	raw, err := tx.MarshalBinary()
	if err != nil {
		panic(err) // every field is ours
	}
	return tx.Hash(), raw
}
