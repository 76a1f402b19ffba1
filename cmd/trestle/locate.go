package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/pflag"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/admin"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// bridgeFlags tell audit and admin where the bridge is.
type bridgeFlags struct {
	config            string
	deployment        string
	vault, minter     string
	ashgrove, brindle []string
	// key is that of the file, if there is one.
	key keys.Config
}

func (f *bridgeFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.config, "config", "", "a client's TOML `file`, in place of the other flags, which show a URL's secrets to every user")
	flags.StringSliceVar(&f.ashgrove, "ashgrove", nil, "the JSON-RPC `URL` of an Ashgrove node; repeat it for spares")
	flags.StringSliceVar(&f.brindle, "brindle", nil, "the same for Brindle")
	flags.StringVar(&f.deployment, "deployment", "", "the public deployment `file`")
	flags.StringVar(&f.vault, "vault", "", "the Vault's `address`, in place of the file")
	flags.StringVar(&f.minter, "minter", "", "the Minter's `address`, in place of the file")
}

// open asks the nodes nothing if there is a deployment file.
func (f *bridgeFlags) open(ctx context.Context) (admin.Bridge, error) {
	if f.config != "" {
		if f.deployment+f.vault+f.minter != "" || len(f.ashgrove)+len(f.brindle) > 0 {
			return admin.Bridge{}, errors.New("--config says where the bridge and the nodes are: leave out the flags that do")
		}
		file, err := client.LoadFile(f.config)
		if err != nil {
			return admin.Bridge{}, err
		}
		f.deployment, f.ashgrove, f.brindle, f.key = file.DeploymentFile, file.Ashgrove.URLs, file.Brindle.URLs, keys.Config(file.Key)
	}
	if err := errors.Join(chain.CheckURLs("--ashgrove", f.ashgrove...), chain.CheckURLs("--brindle", f.brindle...)); err != nil {
		return admin.Bridge{}, err
	}
	deployment, err := f.locate(ctx)
	if err != nil {
		return admin.Bridge{}, err
	}
	ashgrove, brindle := chain.Dial(deployment.Ashgrove.ChainID, f.ashgrove...), chain.Dial(deployment.Brindle.ChainID, f.brindle...)
	return admin.NewBridge(deployment, ashgrove, brindle), nil
}

func (f *bridgeFlags) locate(ctx context.Context) (deployment protocol.Deployment, err error) {
	if f.deployment != "" && f.vault == "" && f.minter == "" {
		return service.LoadDeployment(f.deployment)
	}
	if f.deployment != "" || f.vault == "" || f.minter == "" {
		return deployment, errors.New("say where the bridge is: either --deployment, or both --vault and --minter")
	}
	addresses, err := parseAddresses(f.vault, f.minter)
	if err != nil {
		return deployment, err
	}
	if deployment.Ashgrove, err = chain.Discover(ctx, f.ashgrove[0], addresses[0]); err != nil {
		return deployment, fmt.Errorf("ashgrove: %w", err)
	}
	if deployment.Brindle, err = chain.Discover(ctx, f.brindle[0], addresses[1]); err != nil {
		return deployment, fmt.Errorf("brindle: %w", err)
	}
	return deployment, deployment.Validate()
}

func parseAddresses(texts ...string) (addresses []common.Address, err error) {
	for _, text := range texts {
		address, err := protocol.ParseAddress(text)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}
