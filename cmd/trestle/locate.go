package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/pflag"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// bridgeFlags tell audit and admin where the bridge is.
type bridgeFlags struct {
	config            string
	deployment        string
	vault, minter     string
	ashgrove, brindle []string
	maxHeadAge        time.Duration
	minBlock          transfer.MinBlock
	// key is the configuration file's [key] table, if it has one.
	key keys.Config
}

func (f *bridgeFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.config, "config", "", "a client's TOML `file`, in place of the other flags, which show a URL's secrets to every user (default $"+clientFileVariable+")")
	flags.StringSliceVar(&f.ashgrove, "ashgrove", nil, "the JSON-RPC `URL` of a node of the Vault's chain; list three, and one that lies, lags or hangs changes nothing")
	flags.StringSliceVar(&f.brindle, "brindle", nil, "the same for the Minter's chain")
	flags.DurationVar(&f.maxHeadAge, "max-head-age", 0, "conclude nothing from nodes whose newest block is older (default: the file's max_head_age, or 1m)")
	registerLeastBlocks(flags, &f.minBlock)
	flags.StringVar(&f.deployment, "deployment", "", "the public deployment `file`")
	flags.StringVar(&f.vault, "vault", "", "the Vault's `address`, in place of the file")
	flags.StringVar(&f.minter, "minter", "", "the Minter's `address`, in place of the file")
}

func registerLeastBlocks(flags *pflag.FlagSet, least *transfer.MinBlock) {
	flags.TextVar(least, "min-block", transfer.MinBlock{}, "answer only from these `blocks` or later ones, such as ashgrove:123,brindle:456")
}

// open connects to the bridge. It makes no request to the nodes if there is a deployment file.
func (f *bridgeFlags) open(ctx context.Context) (admin.Bridge, error) {
	byFlags := f.deployment+f.vault+f.minter != "" || len(f.ashgrove)+len(f.brindle) > 0
	if f.config == "" && !byFlags {
		f.config = os.Getenv(clientFileVariable)
	}
	var maxHeadAges [2]time.Duration
	if f.config != "" {
		if byFlags {
			return admin.Bridge{}, usageError(errors.New("--config says where the bridge and the nodes are: leave out the flags that do"))
		}
		file, err := client.LoadFile(f.config)
		if err != nil {
			return admin.Bridge{}, err
		}
		f.deployment, f.ashgrove, f.brindle, f.key = file.DeploymentFile, file.Ashgrove.URLs, file.Brindle.URLs, keys.Config(file.Key)
		maxHeadAges = [2]time.Duration{file.Ashgrove.MaxHeadAge.Duration, file.Brindle.MaxHeadAge.Duration}
	}
	if err := errors.Join(ethrpc.CheckURLs("--ashgrove", f.ashgrove...), ethrpc.CheckURLs("--brindle", f.brindle...)); err != nil {
		return admin.Bridge{}, usageError(err)
	}
	deployment, err := f.locate(ctx)
	if err != nil {
		return admin.Bridge{}, err
	}
	contracts := admin.NewBridge(deployment,
		ethrpc.DialQuorum(deployment.Ashgrove.ChainID, f.ashgrove...), ethrpc.DialQuorum(deployment.Brindle.ChainID, f.brindle...))
	for side, contract := range contracts {
		contract.Fresh = audit.Bounds{MaxAge: cmp.Or(f.maxHeadAge, maxHeadAges[side]), MinBlock: f.minBlock[side]}
	}
	return contracts, nil
}

func (f *bridgeFlags) locate(ctx context.Context) (deployment protocol.Deployment, err error) {
	if f.deployment != "" && f.vault == "" && f.minter == "" {
		return configfile.LoadDeployment(f.deployment)
	}
	if f.deployment != "" || f.vault == "" || f.minter == "" {
		return deployment, usageError(errors.New("say where the bridge is: either --deployment, or both --vault and --minter"))
	}
	addresses, err := parseAddresses(f.vault, f.minter)
	if err != nil {
		return deployment, err
	}
	if deployment.Ashgrove, err = bridge.Discover(ctx, f.ashgrove, addresses[0]); err != nil {
		return deployment, fmt.Errorf("ashgrove: %w", err)
	}
	if deployment.Brindle, err = bridge.Discover(ctx, f.brindle, addresses[1]); err != nil {
		return deployment, fmt.Errorf("brindle: %w", err)
	}
	return deployment, deployment.Validate()
}

func parseAddresses(texts ...string) (addresses []common.Address, err error) {
	for _, text := range texts {
		address, err := protocol.ParseAddress(text)
		if err != nil {
			return nil, usageError(err)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}
