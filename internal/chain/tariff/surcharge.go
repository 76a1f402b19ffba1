package tariff

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// opOracle is an OP Stack chain's GasPriceOracle.
var opOracle = common.HexToAddress("0x420000000000000000000000000000000000000F")

// Surcharge returns what an OP Stack chain takes from the sender of a call on top of its gas, in wei: the fee for its data, and the
// operator's fee. On other ledgers it is zero. Arbitrum charges for data in gas, which an estimate includes.
func Surcharge(ctx context.Context, ledger ethrpc.Client, head ethrpc.Header, data []byte, gas uint64) (*big.Int, error) {
	ask := func(function string, argument abi.Type, value any) ([]byte, error) {
		input, _ := abi.Arguments{{Type: argument}}.Pack(value) // Each value has its type.
		return ledger.Call(ctx, ethereum.CallMsg{To: &opOracle, Data: slices.Concat(crypto.Keccak256([]byte(function))[:4], input)}, head.Hash)
	}
	// The oracle prices a whole transaction, less its signature. Two hashes stand in for the other fields, since they compress no better.
	forData, err := ask("getL1Fee(bytes)", abi.Type{T: abi.BytesTy}, slices.Concat(head.Hash[:], head.Parent[:], data))
	var forOperator []byte
	if err == nil && len(forData) > 0 {
		if forOperator, err = ask("getOperatorFee(uint256)", abi.Type{T: abi.UintTy, Size: 256}, new(big.Int).SetUint64(gas)); ethrpc.IsRevert(err) {
			forOperator, err = nil, nil // That fee came with the Isthmus upgrade.
		}
	}
	if err != nil {
		return nil, fmt.Errorf("ask for the ledger's fee for data: %w", err)
	}
	return new(big.Int).Add(new(big.Int).SetBytes(forData), new(big.Int).SetBytes(forOperator)), nil
}
