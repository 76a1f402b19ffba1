package e2e

import (
	"context"
	"errors"
	"math/big"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Bug clients-82.
func TestTheClientStopsAContractFromPayingItsOwnAddress(t *testing.T) {
	w := start(t, network.Options{})
	smart := func(address common.Address) client.SmartAccount {
		return client.SmartAccount{
			Account: address, Key: w.alice,
			Execute: func(_ context.Context, call client.Call) (client.Call, error) {
				return client.Call{To: address, Value: call.Value, Data: append(call.To.Bytes(), call.Data...)}, nil
			},
		}
	}
	// The second has no code anywhere, as it seems to a node that lacks its deployment.
	deployedHere, unseen := smart(w.deployContractWallet()), smart(common.Address{0xc0})
	w.send(w.alice, client.Deposit(unseen.Account, 100*dollar, "funds 1"))
	w.pay(w.alice, client.Deposit(deployedHere.Account, 100*dollar, "funds 2"), transfer.Minted)
	toItself := func(a client.SmartAccount, reference string) client.Order {
		return client.Burn(a.Account, 10*dollar, reference)
	}

	for name, try := range map[string]func() error{
		"Send": func() error { _, err := w.Send(w.ctx, deployedHere, toItself(deployedHere, "1")); return err },
		"SendBatch": func() error {
			_, err := w.SendBatch(w.ctx, deployedHere, []client.Order{client.Burn(w.bob.Address(), dollar, "2"), toItself(deployedHere, "3")})
			return err
		},
		"Authorize": func() error {
			_, err := w.Authorize(w.ctx, deployedHere, toItself(deployedHere, "4"), time.Hour)
			return err
		},
		"Submit": func() error {
			_, err := w.Submit(w.ctx, w.bob, client.Authorization{Order: toItself(deployedHere, "5"), From: deployedHere.Account})
			return err
		},
		"Authorize without code": func() error { _, err := w.Authorize(w.ctx, unseen, toItself(unseen, "6"), time.Hour); return err },
	} {
		if err := try(); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "name another recipient") {
			t.Errorf("%s gave %v", name, err)
		}
	}

	// A sponsor's node shows no code until the simulation has failed. Then it catches up, and the simulation would pass.
	var hasCaughtUp atomic.Bool
	lagging := &nodeFront{answer: func(r nodeRequest) (any, bool) {
		switch {
		case r.Method == "eth_estimateGas" && !hasCaughtUp.Swap(true):
			return errors.New("execution reverted"), true
		case r.Method == "eth_estimateGas":
			return "0x50000", true
		case r.Method == "eth_sendRawTransaction":
			t.Error("the sponsor sent it")
		}
		return "0x", r.Method == "eth_getCode" && !hasCaughtUp.Load()
	}}
	lagging.sick.Store(true)
	config := w.clientFile().Config
	config.Brindle.URLs = []string{lagging.serve(t, w.net.Validators(protocol.Brindle)[0])}
	sponsor := w.connect(config)
	for _, reason := range []string{"would reject it", "name another recipient"} {
		_, err := sponsor.Submit(w.ctx, w.bob, client.Authorization{Order: toItself(deployedHere, "7"), From: deployedHere.Account})
		if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), reason) || !hasCaughtUp.Load() {
			t.Errorf("a sponsor whose node catches up got %v", err)
		}
	}

	// Of three nodes of the destination, only one answers, and it invents the code.
	liar := &nodeFront{answer: func(r nodeRequest) (any, bool) { return "0x00", r.Method == "eth_getCode" }}
	liar.sick.Store(true)
	config = w.clientFile().Config
	config.Ashgrove.URLs = []string{liar.serve(t, w.net.Validators(protocol.Ashgrove)[0]), "ws://127.0.0.1:1", "ws://127.0.0.1:2"}
	if _, err := w.connect(config).Authorize(w.ctx, deployedHere, toItself(deployedHere, "8"), time.Hour); !errors.Is(err, client.ErrCannotTell) {
		t.Errorf("beside a lone node, it gave %v", err)
	}

	// Another program has paid such an order, so a retry must say so.
	paid := toItself(deployedHere, "paid")
	burn := bindings.IMinterBurn{
		Recipient: paid.To, Amount: big.NewInt(int64(paid.Amount)), ChainId: new(big.Int).SetUint64(deployed.Ashgrove.ChainID), Ref: paid.Ref(),
	}
	data := minter.PackBurnFor(burn, bindings.Authorization{Owner: paid.To, ValidBefore: big.NewInt(1 << 40)})
	node, owner := w.node(protocol.Brindle), w.privateKey(network.WalletKey(1))
	tx, err := bind.NewBoundContract(paid.To, abi.ABI{}, node, node, node).RawTransact(
		bind.NewKeyedTransactor(owner, new(big.Int).SetUint64(deployed.Brindle.ChainID)), append(deployed.Brindle.Bridge.Bytes(), data...))
	w.must(err)
	w.awaitSuccess(protocol.Brindle, tx)
	w.awaitBlocks(protocol.Brindle, 1)
	if sent, err := w.Send(w.ctx, deployedHere, paid); err != nil || !sent.Repeat || sent.Tx != tx.Hash() {
		t.Errorf("the retry of a paid order gave %+v, %v", sent, err)
	}
}
