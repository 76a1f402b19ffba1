package network

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/lab/scenario"
)

// ClientFile is the path of the config for trestle's client commands. Its key is the first wallet's.
func (p *Plan) ClientFile() string { return p.path(clientFile) }

func (p *Plan) clientFile() client.File {
	file := client.File{DeploymentFile: deploymentFile, Config: client.Config{Signers: URLs(p.WithRole(Signer))}}
	for chain, ledger := range []*client.Ledger{scenario.Ashgrove: &file.Ashgrove, scenario.Brindle: &file.Brindle} {
		for _, validator := range p.Validators(scenario.Chain(chain)) {
			ledger.URLs = append(ledger.URLs, "ws://"+validator.Address(PublicPort))
		}
	}
	if p.Wallets > 0 {
		file.Key = client.KeyFile{
			Keystore: filepath.Join(keysDir, WalletKey(1)+".json"), PasswordFile: filepath.Join(keysDir, passwordFile),
		}
	}
	return file
}

// Transact sends a call from the named key through a ledger's first validator, and waits for it to succeed.
func (p *Plan) Transact(ctx context.Context, keyName string, on scenario.Chain, to common.Address, data []byte) error {
	key, err := p.Key(keyName)
	if err != nil {
		return err
	}
	node, err := ethclient.DialContext(ctx, p.Validators(on)[0].URL())
	if err != nil {
		return err
	}
	defer node.Close()
	chainID, err := node.ChainID(ctx)
	if err != nil {
		return err
	}
	sender := bind.NewKeyedTransactor(key, chainID)
	sender.Context = ctx
	tx, err := bind.Transact(bind.NewBoundContract(to, abi.ABI{}, node, node, node), sender, data)
	var receipt *types.Receipt
	if err == nil {
		receipt, err = bind.WaitMined(ctx, node, tx.Hash())
	}
	if err == nil && receipt.Status != types.ReceiptStatusSuccessful {
		err = errors.New("it reverted")
	}
	if err != nil {
		return fmt.Errorf("%s's call to %s on %s: %w", keyName, to, on, chain.Explain(err))
	}
	return nil
}
