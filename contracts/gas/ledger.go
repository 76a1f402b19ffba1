package main

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient/simulated"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/protocol"
)

// rules is a fork of Ethereum. Osaka limits a transaction to 16,777,216 gas; Prague does not.
type rules int

const (
	prague rules = iota
	osaka
)

const blockGas = 100_000_000

var errFailed = errors.New("failed")

var (
	userKey = keyOf("user")
	user    = crypto.PubkeyToAddress(userKey.PublicKey)
)

func hashOf(label string) common.Hash { return crypto.Keccak256Hash([]byte(label)) }

func keyOf(label string) *ecdsa.PrivateKey { return crypto.ToECDSAUnsafe(hashOf(label).Bytes()) }

// ledger is an in-process go-ethereum node on which one user sends one transaction a block.
// After its first failure it does nothing, so that a script of calls checks err once, at the end.
type ledger struct {
	node  *simulated.Backend
	chain params.ChainConfig
	txGas uint64
	nonce uint64
	err   error
}

func newLedger(chainID int64, fork rules) *ledger {
	l := &ledger{chain: *params.AllDevChainProtocolChanges, txGas: params.MaxTxGas}
	l.chain.ChainID, l.chain.BogotaTime = big.NewInt(chainID), nil
	if fork == prague {
		l.chain.OsakaTime, l.txGas = nil, blockGas/2
	}
	l.node = simulated.NewBackend(
		types.GenesisAlloc{user: {Balance: big.NewInt(9 * params.Ether)}},
		simulated.WithBlockGasLimit(blockGas),
		func(_ *node.Config, config *ethconfig.Config) { config.Genesis.Config = &l.chain },
	)
	return l
}

func (l *ledger) close() { _ = l.node.Close() } // It holds nothing on disk.

func (l *ledger) create(bytecode string, args []byte) common.Address {
	return l.send(nil, append(common.FromHex(bytecode), args...)).ContractAddress
}

func (l *ledger) call(contract common.Address, data []byte) *types.Receipt {
	return l.send(&contract, data)
}

func (l *ledger) send(to *common.Address, data []byte) *types.Receipt {
	receipt := new(types.Receipt)
	if l.err != nil {
		return receipt
	}
	price := big.NewInt(2 * params.GWei)
	tx := types.MustSignNewTx(userKey, types.LatestSigner(&l.chain), &types.DynamicFeeTx{
		Nonce: l.nonce, To: to, Data: data, Gas: l.txGas, GasFeeCap: price, GasTipCap: price,
	})
	mined, err := l.mine(tx)
	if err != nil {
		l.err = fmt.Errorf("transaction %d: %w", l.nonce, err)
		return receipt
	}
	l.nonce++
	return mined
}

func (l *ledger) mine(tx *types.Transaction) (*types.Receipt, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := l.node.Client().SendTransaction(ctx, tx); err != nil {
		return nil, err
	}
	l.node.Commit()
	receipt, err := bind.WaitMined(ctx, l.node.Client(), tx.Hash())
	if err == nil && receipt.Status != types.ReceiptStatusSuccessful {
		err = fmt.Errorf("%w after %d gas", errFailed, receipt.GasUsed)
	}
	return receipt, err
}

// amount calls a view that returns one.
func (l *ledger) amount(contract common.Address, data []byte) protocol.Amount {
	if l.err != nil {
		return 0
	}
	var out []byte
	out, l.err = l.node.Client().CallContract(context.Background(), ethereum.CallMsg{To: &contract, Data: data}, nil)
	return protocol.Amount(new(big.Int).SetBytes(out).Uint64())
}
