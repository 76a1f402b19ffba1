package following

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
)

// paidByTimeout bounds the search for a reference's payment, which a status can do without.
const paidByTimeout = 2 * time.Second

// paidBy returns the transaction that paid a sender's reference. Zero means only that none was found in time.
func paidBy(ctx context.Context, v *reading.View, from common.Address, ref common.Hash) common.Hash {
	if ref == (common.Hash{}) {
		return common.Hash{}
	}
	ctx, cancel := context.WithTimeout(ctx, paidByTimeout)
	defer cancel()
	found, err := v.LookUp(ctx, []reading.Claim{{OwnRef: reading.OwnRef{Owner: from, Hash: ref}}})
	if err != nil || found[0].State != reading.Paid {
		return common.Hash{}
	}
	return found[0].Payment.Tx
}

// paidInPlaceOf is paidBy for the order of a transaction that reverted. The order is known only if the transaction calls the
// bridge itself, with one order.
func paidInPlaceOf(ctx context.Context, v *reading.View, hash common.Hash) common.Hash {
	tx, err := v.Nodes.Transaction(ctx, hash)
	if err != nil || tx.To() == nil || !slices.Contains(v.Ends(), *tx.To()) {
		return common.Hash{}
	}
	from, ref := orderIn(tx)
	return paidBy(ctx, v, from, ref)
}

// SenderOf returns zero if the signature is invalid.
func SenderOf(tx *types.Transaction) common.Address {
	var signer types.Signer = types.HomesteadSigner{}
	if tx.Protected() {
		signer = types.LatestSignerForChainID(tx.ChainId())
	}
	from, _ := types.Sender(signer, tx)
	return from
}

// orderIn returns the sender and the reference of a call that sends one transfer, and otherwise a zero reference.
func orderIn(tx *types.Transaction) (from common.Address, ref common.Hash) {
	from = SenderOf(tx)
	for _, contract := range []abi.ABI{bridge.Endpoint.GetABI(), bridge.Minter.GetABI()} {
		method, err := contract.MethodById(tx.Data())
		if err != nil {
			continue
		}
		args, err := method.Inputs.Unpack(tx.Data()[len(method.ID):])
		if err != nil {
			break
		}
		switch method.Name {
		case "depositFor", "burnFor":
			from = abi.ConvertType(args[1], new(bindings.Authorization)).(*bindings.Authorization).Owner
		}
		switch method.Name {
		case "deposit", "depositFor":
			return from, abi.ConvertType(args[0], new(bindings.IVaultDeposit)).(*bindings.IVaultDeposit).Ref
		case "burn", "burnFor":
			return from, abi.ConvertType(args[0], new(bindings.IMinterBurn)).(*bindings.IMinterBurn).Ref
		}
	}
	return from, common.Hash{}
}
