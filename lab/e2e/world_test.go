// Package e2e tests the product's programs and clients against networks of real processes.
package e2e

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/fault"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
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

// world is a running network, with a client and three funded wallets. Every test in this package starts one.
type world struct {
	*client.Client
	t                 *testing.T
	ctx               context.Context
	net               *network.Network
	alice, bob, carol client.Key
}

func start(t *testing.T, options network.Options) *world {
	t.Parallel()
	w := &world{t: t, net: networktest.Start(t, options)}
	var cancel context.CancelFunc
	w.ctx, cancel = context.WithTimeout(t.Context(), 2*networktest.Patience)
	t.Cleanup(cancel)
	if len(w.net.WithRole(network.Signer)) > 0 { // A client needs the signers' feeds.
		w.Client = w.connect(w.clientFile().Config)
	}
	w.alice, w.bob, w.carol = w.key(network.WalletKey(1)), w.key(network.WalletKey(2)), w.key(network.WalletKey(3))
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	must.NoError(w.t, err)
}

func (w *world) clientFile() client.File {
	file, err := client.LoadFile(w.net.ClientFile())
	w.must(err)
	return file
}

func (w *world) connect(config client.Config) *client.Client {
	c, err := client.Open(config)
	w.must(err)
	w.t.Cleanup(c.Close)
	return c
}

func (w *world) privateKey(name string) *ecdsa.PrivateKey {
	private, err := w.net.Key(name)
	w.must(err)
	return private
}

func (w *world) key(name string) client.Key { return client.NewKey(w.privateKey(name)) }

func (w *world) hexKey(name string) string {
	return hexutil.Encode(crypto.FromECDSA(w.privateKey(name)))
}

// url is that of a ledger's first validator.
func (w *world) url(side protocol.Side) string { return w.net.Validators(side)[0].URL() }

func (w *world) node(side protocol.Side) *ethclient.Client {
	node, err := ethclient.Dial(w.url(side))
	w.must(err)
	w.t.Cleanup(node.Close)
	return node
}

// halt stops or restarts a ledger's blocks, and returns its height.
func (w *world) halt(side protocol.Side, halted bool) uint64 {
	w.t.Helper()
	status, err := w.net.Ledger(side).Halt(w.t.Context(), halted)
	w.must(err)
	return status.Head.Number
}

func (w *world) height(side protocol.Side) uint64 {
	status, err := w.net.Ledger(side)[0].Status(w.t.Context())
	w.must(err)
	return status.Head.Number
}

func (w *world) awaitEmptyPool(side protocol.Side) {
	networktest.Eventually(w.t, func() error {
		status, err := w.net.Ledger(side)[0].Status(w.t.Context())
		if err == nil && status.Pooled > 0 {
			err = fmt.Errorf("%d transactions are still in the pool", status.Pooled)
		}
		return err
	})
}

// tokenLogs returns every event of a ledger's token.
func (w *world) tokenLogs(side protocol.Side) []types.Log {
	logs, err := w.node(side).FilterLogs(w.t.Context(), ethereum.FilterQuery{Addresses: []common.Address{genesis.Deployment.End(side).Token}})
	w.must(err)
	return logs
}

// tokenTransfers returns every Transfer event of a ledger's token. An Escrow's payment that is exactly the sum of the
// entries delivered to the recipient in that transaction is returned as one event for each.
func (w *world) tokenTransfers(side protocol.Side) (events []*bindings.DollarTokenTransfer) {
	logs := w.tokenLogs(side)
	deliveries, err := w.node(side).FilterLogs(w.t.Context(), ethereum.FilterQuery{Topics: [][]common.Hash{{bridge.DeliveredTopic, bridge.RecipientsTopic}}})
	w.must(err)
	type payment struct {
		tx       common.Hash
		from, to common.Address
	}
	parts, sums := map[payment][]protocol.Amount{}, map[payment]protocol.Amount{}
	var table []byte
	for _, log := range deliveries {
		if log.Topics[0] == bridge.RecipientsTopic {
			table = must.Get(vault.UnpackRecipientsEvent(&log)).Table
			continue
		}
		for _, entry := range must.Get(protocol.UnpackSegments(must.Get(vault.UnpackDeliveredEvent(&log)).Segments, table)) {
			p := payment{log.TxHash, deployed.End(side).Custodian, entry.Recipient}
			parts[p], sums[p] = append(parts[p], entry.Amount), sums[p]+entry.Amount
		}
	}
	for _, log := range logs {
		event, err := token.UnpackTransferEvent(&log)
		if err != nil {
			continue
		}
		p := payment{log.TxHash, event.From, event.To}
		if len(parts[p]) < 2 || uint64(sums[p]) != event.Value.Uint64() {
			events = append(events, event)
			continue
		}
		for _, amount := range parts[p] {
			events = append(events, &bindings.DollarTokenTransfer{From: event.From, To: event.To, Value: big.NewInt(int64(amount)), Raw: event.Raw})
		}
	}
	return events
}

// background runs a task until stop is called or the test ends.
func (w *world) background(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() { cancel(); running.Wait() }
	w.t.Cleanup(stop)
	return stop
}

// stolen names a quorum of the signers.
var stolen = []string{"signer-1", "signer-2", "signer-3"}

// startThief gives the stolen keys to a thief, who never gives up.
func (w *world) startThief() {
	thief, err := fault.NewThief(w.net.Plan)
	w.must(err)
	for _, name := range stolen {
		thief.Give(keys.InMemory(w.privateKey(name)))
	}
	w.background(thief.Run)
}

// trestle starts the program, with the first wallet's client file.
func (w *world) trestle(args ...string) *networktest.Running {
	w.t.Helper()
	command := networktest.Command(w.t, networktest.Patience, networktest.Programs(w.t).Trestle, args...)
	command.Env = append(command.Env, "TRESTLE_CLIENT="+w.net.ClientFile(), "XDG_CACHE_HOME="+filepath.Join(filepath.Dir(w.net.ClientFile()), "cache"))
	return networktest.Begin(w.t, command)
}

// runTypeScript runs a file of tests, with extra environment variables.
func (w *world) runTypeScript(file string, env ...string) {
	w.t.Helper()
	tests := networktest.TypeScript(w.t, file)
	tests.Env, tests.Stdout = append(append(tests.Env, env...), "NETWORK="+w.net.ManifestFile()), w.t.Output()
	w.must(tests.Run())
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

func (w *world) pay(key client.Key, order client.Order, want transfer.Stage) transfer.Transfer {
	w.t.Helper()
	got, err := w.Pay(w.ctx, key, order, client.WaitOptions{})
	if err != nil || got.Stage != want {
		w.t.Fatalf("want %s, got %+v, %v", want, got, err)
	}
	return got
}

// reaches waits until a transaction's first transfer has the stage and the reason.
func (w *world) reaches(tx common.Hash, stage transfer.Stage, reason transfer.Reason) (t transfer.Transfer) {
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

// contractWith returns the one of a ledger's contracts that has the function which the data calls.
func contractWith(on protocol.Side, data []byte) common.Address {
	abis := map[bridge.Part]abi.ABI{
		bridge.EndPart: [...]abi.ABI{vault.GetABI(), minter.GetABI()}[on], bridge.CustodianPart: [...]abi.ABI{bridge.Escrow.GetABI(), bridge.Mint.GetABI()}[on],
		bridge.InboxPart: bridge.Inbox.GetABI(), bridge.SlotPart: bridge.Slot.GetABI(), bridge.GovernancePart: bridge.Governance.GetABI(),
	}
	for _, part := range slices.Backward(bridge.AllParts(on)) {
		if _, err := new(abis[part]).MethodById(data); err == nil {
			return genesis.Address(on, part)
		}
	}
	panic(fmt.Sprintf("no contract on %s has the function %.4x", on, data))
}

// adminCalls makes a call through the admin's Executor.
func (w *world) adminCalls(on protocol.Side, data []byte) {
	w.t.Helper()
	w.must(w.net.Command(w.ctx, network.AdminKey, on, contractWith(on, data), data))
}

// timelocked schedules an admin's call, and makes it once the timelock has passed.
func (w *world) timelocked(on protocol.Side, data []byte) {
	w.t.Helper()
	target := contractWith(on, data)
	w.adminCalls(on, bridge.Governance.PackSchedule(target, data))
	networktest.Eventually(w.t, func() error { return w.net.Command(w.ctx, network.AdminKey, on, target, data) })
}

func (w *world) resume(on protocol.Side) {
	w.t.Helper()
	// The pause may have been seen through another node, and the validator that is asked for its ID can be behind that.
	w.must(w.net.Ledger(on).AwaitCurrent(w.ctx, w.net.Control(w.net.Validators(on)[0])))
	w.adminCalls(on, w.resumption(on))
}

// resumption is the call that ends a ledger's latest pause.
func (w *world) resumption(on protocol.Side) []byte {
	w.t.Helper()
	return bridge.Endpoint.PackResume(w.status(deployed.End(on)).LastPause.Id, w.status(deployed.End(on.Other())).Cures)
}

func (w *world) issuerCalls(data []byte) {
	w.t.Helper()
	w.must(w.net.Transact(w.ctx, network.IssuerKey, protocol.Ashgrove, deployed.Ashgrove.Token, data))
}

// withoutCoordinator is a network in which nothing is delivered until a test relays it.
var withoutCoordinator = network.Shape{Validators: 1, Signers: 3}

func withAPI() network.Shape {
	shape := network.Light
	shape.APIs = 1
	return shape
}
