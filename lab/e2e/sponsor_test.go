package e2e

import (
	"context"
	"errors"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The sender is a contract that accepts any signature while gas is free, as it is in an estimate, and none in a block.
// A sponsor stops after three reverts, and may have sent a little more if its node was slow to answer.
func TestASenderCannotDrainItsSponsor(t *testing.T) {
	w := start(t, network.Options{Shape: withAPI()})
	code := program.New().Op(vm.GASPRICE, vm.ISZERO).Push(0x1626ba7e).Op(vm.MUL).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).Return(0, 32)
	node, chainID := w.node(protocol.Brindle), new(big.Int).SetUint64(deployed.Brindle.ChainID)
	creation := program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()
	sender, tx, err := bind.DeployContract(bind.NewKeyedTransactor(w.privateKey(network.WalletKey(3)), chainID), creation, node, nil)
	w.must(err)
	must.Get(bind.WaitDeployed(w.ctx, node, tx.Hash()))
	w.pay(w.alice, client.Deposit(sender, dollar, "funds"), transfer.Minted)

	t.Run("Go", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		before := must.Get(node.NonceAt(w.ctx, w.bob.Address(), nil))
		bait := client.Authorization{Order: client.Burn(w.alice.Address(), dollar, "bait"), From: sender, ValidBefore: math.MaxUint32}
		_, err := w.Submit(ctx, w.bob, bait)
		if paid := must.Get(node.NonceAt(w.ctx, w.bob.Address(), nil)) - before; paid > 5 || !errors.Is(err, client.ErrFailingAuthorization) {
			t.Errorf("the sponsor paid for %d transactions: %v", paid, err)
		}
	})
	w.playScenes(sdkScenes, []string{"drained sponsor"}, "CONTRACT_WALLET="+sender.Hex())
}
