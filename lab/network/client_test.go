package network_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

func TestTransactBuildsOnWhatAnotherValidatorHasShown(t *testing.T) {
	t.Parallel()
	n := networktest.Start(t, network.Options{Shape: network.Shape{Validators: 3}})
	ctx, validators := t.Context(), n.Validators(protocol.Ashgrove)
	bridge, vault := genesis.Deployment.Ashgrove.Bridge, bindings.NewVault()
	must.Get(n.Control(validators[0]).Lag(ctx, 2*time.Second))

	current := must.Get(ethclient.Dial(validators[1].URL()))
	defer current.Close()
	admin := bind.NewKeyedTransactor(must.Get(n.Key(network.AdminKey)), must.Get(current.ChainID(ctx)))
	pause := must.Get(bind.Transact(vault.Instance(current, bridge), admin, vault.PackPause()))
	must.Get(bind.WaitMined(ctx, current, pause.Hash()))

	must.NoError(t, n.Transact(ctx, network.AdminKey, protocol.Ashgrove, bridge, vault.PackResume(1, [32]byte{})))
}
