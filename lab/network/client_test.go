package network_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

func TestTransactBuildsOnWhatAnotherValidatorHasShown(t *testing.T) {
	t.Parallel()
	n := networktest.Start(t, network.Options{Shape: network.Shape{Validators: 3}})
	ctx, validators := t.Context(), n.Validators(protocol.Ashgrove)
	vault, executor := genesis.Deployment.Ashgrove.Bridge, genesis.Address(protocol.Ashgrove, bridge.AdminPart)
	must.Get(n.Control(validators[0]).Lag(ctx, 2*time.Second))

	current := must.Get(ethclient.Dial(validators[1].URL()))
	defer current.Close()
	admin := bind.NewKeyedTransactor(must.Get(n.Key(network.AdminKey)), must.Get(current.ChainID(ctx)))
	urgent := bridge.Executor.PackRunUrgent([32]byte{1}, big.NewInt(1<<40), []bindings.IExecutorCall{{Target: vault, Data: bridge.Endpoint.PackPause()}})
	pause := must.Get(bind.Transact(bridge.Executor.Instance(current, executor), admin, urgent))
	must.Get(bind.WaitMined(ctx, current, pause.Hash()))

	must.NoError(t, n.Command(ctx, network.AdminKey, protocol.Ashgrove, vault, bridge.Endpoint.PackResume(1, 0)))
}
