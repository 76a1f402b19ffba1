package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const (
	dollar  = protocol.Unit
	opening = genesis.WalletDollars * dollar
)

var (
	vault    = bindings.NewVault()
	minter   = bindings.NewMinter()
	token    = bindings.NewDollarToken()
	deployed = genesis.Deployment
)

// world is a client on a real network, with three funded wallets.
type world struct {
	*client.Client
	t                 *testing.T
	ctx               context.Context
	net               *network.Network
	alice, bob, carol client.Key
}

func start(t *testing.T, options network.Options) *world {
	t.Parallel()
	return open(t, options)
}

func open(t *testing.T, options network.Options) *world {
	w := &world{t: t, net: networktest.Start(t, options)}
	var cancel context.CancelFunc
	w.ctx, cancel = context.WithTimeout(t.Context(), 2*networktest.Patience)
	t.Cleanup(cancel)
	file, err := client.LoadFile(w.net.ClientFile())
	w.must(err)
	w.Client, err = client.Open(file.Config)
	w.must(err)
	t.Cleanup(w.Close)
	w.alice, w.bob, w.carol = w.key(network.WalletKey(1)), w.key(network.WalletKey(2)), w.key(network.WalletKey(3))
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) key(name string) client.Key {
	private, err := w.net.Key(name)
	w.must(err)
	return client.NewKey(private)
}

// stranger has neither tokens nor coin.
func (w *world) stranger() client.Key {
	private, err := crypto.GenerateKey()
	w.must(err)
	return client.NewKey(private)
}

func (w *world) send(key client.Key, order client.Order) common.Hash {
	w.t.Helper()
	sent, err := w.Send(w.ctx, key, order)
	w.must(err)
	return sent.Tx
}

func (w *world) pay(key client.Key, order client.Order, want client.Stage) client.Transfer {
	w.t.Helper()
	transfer, err := w.Pay(w.ctx, key, order, client.WaitOptions{})
	if err != nil || transfer.Stage != want {
		w.t.Fatalf("want %s, got %+v, %v", want, transfer, err)
	}
	return transfer
}

// reaches waits until a transaction's first transfer has the stage and the reason.
func (w *world) reaches(tx common.Hash, stage client.Stage, reason client.Reason) (t client.Transfer) {
	w.t.Helper()
	networktest.Eventually(w.t, func() error {
		transfers, err := w.Status(w.ctx, tx)
		if errors.Is(err, client.ErrUnknown) {
			w.t.Fatalf("a transfer under way was called unknown: %v", err)
		}
		if err != nil {
			return err
		}
		if t = transfers[0]; t.Stage != stage || t.Reason != reason {
			return fmt.Errorf("want %s for %q, got %+v", stage, reason, t)
		}
		return nil
	})
	return t
}

func (w *world) holds(key client.Key, dollars, backed protocol.Amount) {
	w.t.Helper()
	balance, err := w.Balance(w.ctx, key.Address())
	w.must(err)
	if balance.Ashgrove.Tokens != dollars || balance.Brindle.Tokens != backed {
		w.t.Fatalf("want %s dollars and %s backed tokens, got %+v", dollars, backed, balance)
	}
}

func (w *world) refuses(key client.Key, order client.Order, why string) {
	w.t.Helper()
	if _, err := w.Send(w.ctx, key, order); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), why) {
		w.t.Errorf("want a refusal that says %q, got %v", why, err)
	}
}

func (w *world) adminCalls(on scenario.Chain, data []byte) {
	w.t.Helper()
	w.must(w.net.Transact(w.ctx, network.AdminKey, on, genesis.End(on).Bridge, data))
}

func (w *world) issuerCalls(data []byte) {
	w.t.Helper()
	w.must(w.net.Transact(w.ctx, network.IssuerKey, scenario.Ashgrove, deployed.Ashgrove.Token, data))
}

// withoutCoordinator is a network in which nothing is delivered until a test relays it.
var withoutCoordinator = network.Shape{Validators: 1, Signers: 3}
