package load

import (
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
	numbers   [protocol.Lanes]uint64 // of a batch or a fast deposit: its first reference's in each lane
}

// transactionsOf splits a schedule. An app numbers its own references, so it need not wait for one batch to send the next.
func transactionsOf(transfers []scenario.Transfer) (all []transaction) {
	unused := map[scenario.User][protocol.Lanes]uint64{}
	for len(transfers) > 0 {
		size := 1
		for size < len(transfers) && transfers[size].Nth > 0 {
			size++
		}
		first := transfers[0]
		tx := transaction{transfers[:size], unused[first.Sender]}
		if next := tx.numbers; first.Batched || first.IsFast {
			for _, t := range tx.transfers {
				next[scenario.LaneOf(t.Amount)]++
			}
			unused[first.Sender] = next
		}
		all, transfers = append(all, tx), transfers[size:]
	}
	return all
}

// batch has a group for each lane that is used. Each lane has a series, whose name is a hash so that its calldata
// costs as much as a real one's.
func (tx transaction) batch() (batch bindings.Batch) {
	var byLane [protocol.Lanes][]byte
	for _, t := range tx.transfers {
		lane := scenario.LaneOf(t.Amount)
		byLane[lane] = protocol.AppendPayment(byLane[lane], t.To, protocol.Amount(t.Amount))
	}
	for lane, payments := range byLane {
		if len(payments) > 0 {
			series := protocol.Series(crypto.Keccak256([]byte{byte(lane)}))
			batch.Groups = append(batch.Groups, bindings.Group{FirstRef: series.Ref(tx.numbers[lane]), Payments: payments})
		}
	}
	return batch
}

// wallet signs for every user on one ledger.
type wallet struct {
	chain    protocol.Side
	signer   types.Signer
	bridge   common.Address
	extraGas uint64
	offer    bindings.Offer
}

func newWallet(s *scenario.Scenario, chain protocol.Side) wallet {
	end := genesis.Route(s.Route()).Deployment().End(chain)
	// An offer never ends, so that its calldata does not depend on when the run began.
	offer := bindings.Offer{FeeBps: uint16(s.Fillers.OfferedBPS()), FillBy: big.NewInt(1<<40 - 1)}
	return wallet{chain, types.LatestSignerForChainID(new(big.Int).SetUint64(end.ChainID)), end.Bridge, s.Ledger(chain).ExtraGas(), offer}
}

func (w wallet) calldata(tx transaction) []byte {
	first := tx.transfers[0]
	amount := new(big.Int).SetUint64(first.Amount)
	switch isDeposit := w.chain == protocol.Ashgrove; {
	case first.IsFast:
		return vault.PackDepositFast(uint32(protocol.MaxLifetime.Seconds()), w.offer, tx.batch())
	case first.IsOnward:
		lastChain := genesis.Route(first.OnwardTo).Deployment().Brindle.ChainID
		batch := tx.batch()
		if !first.Batched { // Like a plain burn, it has no reference.
			batch.Groups[0].FirstRef = common.Hash{}
		}
		return minter.PackBurnOnward(new(big.Int).SetUint64(lastChain), common.Address{}, batch)
	case isDeposit && first.Batched:
		return vault.PackDepositMany(0, tx.batch())
	case isDeposit:
		return vault.PackDeposit(bindings.IVaultDeposit{Recipient: first.To, Amount: amount})
	case first.Batched:
		return minter.PackBurnMany(ashgroveID, tx.batch())
	default:
		return minter.PackBurn(bindings.IMinterBurn{ChainId: ashgroveID, Recipient: first.To, Amount: amount})
	}
}

func (w wallet) sign(o order) (hash common.Hash, raw []byte) {
	first := o.transfers[0]
	unsigned := &types.DynamicFeeTx{ChainID: w.signer.ChainID(), Nonce: first.Nonce, GasTipCap: tip, GasFeeCap: feeCap}
	// A filler may be dropped too, and the gas limit gives the next one another hash.
	switch {
	case first.Batched, (first.IsFast || first.IsOnward) && o.filler == 0:
		unsigned.To, unsigned.Data = &w.bridge, w.calldata(o.transaction)
		unsigned.Gas = uint64(scenario.BatchGas+len(o.transfers)*scenario.BatchedGas-o.filler) + w.extraGas
	case o.filler == 0:
		unsigned.To, unsigned.Data, unsigned.Gas = &w.bridge, w.calldata(o.transaction), scenario.TransferGas+w.extraGas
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
