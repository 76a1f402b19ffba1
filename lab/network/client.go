package network

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// ClientFile is the path of the config for trestle's client commands. Its key is the first wallet's.
func (p *Plan) ClientFile() string { return p.path(clientFile) }

// declared says of a lone URL that it is one node, as all of the lab's are.
func declared(urls []string) []string {
	if ethrpc.MayMix(urls) {
		return []string{urls[0] + ethrpc.OneNode}
	}
	return urls
}

const clientFile = "client.toml"

func (p *Plan) clientConfig() client.File {
	nodes := func(route *Plan, side protocol.Side) (config client.NodeConfig) {
		for _, url := range route.Sockets(side) {
			config.URLs = append(config.URLs, url+route.nodePath())
		}
		config.URLs, config.MaxHeadAge.Duration = declared(config.URLs), route.clientHeadAge(side)
		return config
	}
	file := client.File{DeploymentFile: networkFile, Config: client.Config{Signers: URLs(p.WithRole(Signer)), Ashgrove: nodes(p, protocol.Ashgrove)}}
	w := &wiring{Plan: p}
	file.Brindle, file.Routes = tables(w, file.Brindle, func(table *client.NodeConfig) { *table = nodes(w.Plan, protocol.Brindle) })
	if p.Wallets > 0 {
		file.Key = client.KeyFile{
			Keystore: filepath.Join(keysDir, WalletKey(1)+".json"), PasswordFile: filepath.Join(keysDir, passwordFile),
		}
	}
	return file
}

func (p *Plan) clientHeadAge(side protocol.Side) time.Duration {
	return max(40*time.Second, 3*p.Scenario.Ledger(side).BlockTime.Duration)
}

// Transact sends a call from the named key through a ledger's first validator, and waits for it to succeed.
func (p *Plan) Transact(ctx context.Context, keyName string, on protocol.Side, to common.Address, data []byte) error {
	_, err := p.SendCall(ctx, keyName, on, to, data)
	return err
}

// executors has the contract that holds each key's role.
var executors = map[string]bridge.Part{AdminKey: bridge.AdminPart, GuardianKey: bridge.GuardianPart}

// Command is Transact for a call that needs the role of AdminKey or GuardianKey. It goes through that key's Executor.
func (p *Plan) Command(ctx context.Context, keyName string, on protocol.Side, to common.Address, data []byte) error {
	executor := p.contracts().Address(on, executors[keyName])
	node, err := p.dialCurrent(ctx, on)
	if err != nil {
		return err
	}
	defer node.Close()
	history, err := node.CallContract(ctx, ethereum.CallMsg{To: &executor, Data: bridge.Executor.PackHistory()}, nil)
	if err != nil {
		return err
	}
	id, validBefore := crypto.Keccak256Hash([]byte(rand.Text())), big.NewInt(time.Now().Add(time.Hour).Unix())
	run := bridge.Executor.PackRun(id, common.BytesToHash(history), validBefore, []bindings.IExecutorCall{{Target: to, Data: data}})
	return p.Transact(ctx, keyName, on, executor, run)
}

// dialCurrent connects to a ledger's first validator, once that has whatever the caller has seen elsewhere.
func (p *Plan) dialCurrent(ctx context.Context, on protocol.Side) (*ethclient.Client, error) {
	validator := p.Validators(on)[0]
	if err := p.Ledger(on).AwaitCurrent(ctx, p.Control(validator)); err != nil {
		return nil, err
	}
	return ethclient.DialContext(ctx, validator.URL())
}

// SendCall is Transact, and also returns the transaction's hash.
func (p *Plan) SendCall(ctx context.Context, keyName string, on protocol.Side, to common.Address, data []byte) (hash common.Hash, err error) {
	key, err := p.Key(keyName)
	if err != nil {
		return hash, err
	}
	node, err := p.dialCurrent(ctx, on)
	if err != nil {
		return hash, err
	}
	defer node.Close()
	chainID, err := node.ChainID(ctx)
	if err != nil {
		return hash, err
	}
	sender := bind.NewKeyedTransactor(key, chainID)
	sender.Context = ctx
	// An estimate runs in the newest block, where rewriting a stored block number can cost less than in the next.
	estimate, err := node.EstimateGas(ctx, ethereum.CallMsg{From: sender.From, To: &to, Data: data})
	if err == nil {
		sender.GasLimit = estimate + 20_000
	}
	tx, err := bind.Transact(bind.NewBoundContract(to, abi.ABI{}, node, node, node), sender, data)
	var receipt *types.Receipt
	if err == nil {
		receipt, err = bind.WaitMined(ctx, node, tx.Hash())
	}
	if err == nil && receipt.Status != types.ReceiptStatusSuccessful {
		err = errors.New("it reverted")
	}
	if err != nil {
		return hash, fmt.Errorf("%s's call to %s on %s: %w", keyName, to, on, bridge.Explain(err))
	}
	return tx.Hash(), nil
}
