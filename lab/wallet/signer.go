package wallet

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
)

// signer answers the JSON-RPC calls that need a key, on one ledger. Its methods' names are those of the calls.
type signer struct {
	key  *ecdsa.PrivateKey
	node *ethclient.Client
}

type transaction struct {
	To    common.Address `json:"to"`
	Data  hexutil.Bytes  `json:"data"`
	Value *hexutil.Big   `json:"value"`
	Gas   hexutil.Uint64 `json:"gas"`
}

func (s *signer) SendTransaction(ctx context.Context, request transaction) (common.Hash, error) {
	chainID, err := s.node.ChainID(ctx)
	if err != nil {
		return common.Hash{}, err
	}
	sender := bind.NewKeyedTransactor(s.key, chainID)
	sender.Context, sender.Value, sender.GasLimit = ctx, request.Value.ToInt(), uint64(request.Gas)
	tx, err := bind.Transact(bind.NewBoundContract(request.To, abi.ABI{}, s.node, s.node, s.node), sender, request.Data)
	if err != nil {
		return common.Hash{}, err
	}
	return tx.Hash(), nil
}

func (s *signer) SignTypedData_v4(_ common.Address, text string) (hexutil.Bytes, error) { //nolint:revive,staticcheck // the call's name
	var typed apitypes.TypedData
	if err := json.Unmarshal([]byte(text), &typed); err != nil {
		return nil, err
	}
	digest, _, err := apitypes.TypedDataAndHash(typed)
	if err != nil {
		return nil, err
	}
	signature, err := crypto.Sign(digest, s.key)
	if err != nil {
		return nil, err
	}
	signature[crypto.RecoveryIDOffset] += 27
	return signature, nil
}
