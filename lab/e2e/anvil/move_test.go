//go:build anvil

package anvil

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// move is a world that the programs of an earlier release set up, and that moves by docs/runbooks/upgrade.md.
type move struct {
	*takeover
	gateway *payments.Client
	// swapping is held while a user's program or file is replaced.
	swapping sync.RWMutex
	// stopLoad returns how many dollars Bob is due on each ledger.
	stopLoad func() [2]protocol.Amount
}

// `make test-moves` builds the earlier releases and runs this. CI has the drills of lab/e2e, which begin with those releases' contracts alone.
func TestAMoveFromAnEarlierRelease(t *testing.T) {
	for _, release := range []bridge.Release{bridge.Release47ddc915, bridge.Release530cbd75} {
		t.Run(string(release), func(t *testing.T) {
			oldDir := filepath.Join(networktest.Root(t), ".tools", string(release))
			if _, err := os.Stat(filepath.Join(oldDir, "trestle")); err != nil {
				t.Skip("run `make test-moves` in a clone that has that commit")
			}
			t.Parallel()
			w := &move{takeover: &takeover{world: newWorld(t, startAnvil), oldDir: oldDir, newProgram: released(t, "trestle-*64")}}
			w.perform([]act{
				{"the old programs run", w.startOld},
				{"the new programs run on the old ends", w.replacePrograms},
				{"1 and 2: deploy, and swap the file", w.deploySuccessor},
				{"3 and 4: the Minter", func() { w.handOverNext(w.brindle) }},
				{"5: the Vault", func() { w.handOverNext(w.ashgrove) }},
				{"6: the new features", w.useTheFeatures},
				{"7: all has ended once", w.checkEndings},
			})
		})
	}
}

func (w *move) services() []string {
	return slices.Concat([]string{"api", "coordinator", "monitor", "gateway"}, signers[:3])
}

func (w *move) startOld() {
	w.makeKeysWith(filepath.Join(w.oldDir, "trestle"), nil)
	w.issueDollars()
	w.newKey("customer", "alice")
	w.newKey("shopper", "alice")
	w.fund("deployer", "admin", "alice", "coordinator", "monitor")
	deployer := w.parties["deployer"]
	deployer.write("config.toml", w.quickPlan())
	deployer.expect(0, "says where the bridge is", "deploy", "--send")
	w.shareDeployment()
	w.launch(signers[:3]...)
	w.launch("coordinator", "monitor", "api")
	for _, name := range []string{"customer", "shopper"} {
		w.ashgrove.transact(&w.ashgrove.Token, erc20.PackMint(w.parties[name].account, dollars(10_000)))
		w.parties[name].expect(0, "minted", "deposit", "5000", "--wait")
	}
	w.gateway = w.payThroughAGateway()
	w.startLoad()
	w.awaitTraffic()
}

// startLoad pays Bob a dollar at a time in four ways, about 110 times a second. Whatever fails is tried again under the same name, as the manuals say.
func (w *move) startLoad() {
	ctx, stop := context.WithCancel(w.t.Context())
	var senders sync.WaitGroup
	deposits := append(slices.Repeat([]func(string) error{w.byGateway}, 50), w.byCommand("deposit"))
	burns := append(slices.Repeat([]func(string) error{w.bySignedOrder(w.parties["shopper"].stealKey())}, 10), w.byCommand("burn"))
	var paid [len(protocol.Sides)]atomic.Uint64
	for i, pay := range slices.Concat(deposits, burns) {
		on := protocol.Brindle
		if i >= len(deposits) {
			on = protocol.Ashgrove
		}
		senders.Go(func() {
			for n := 0; service.Sleep(ctx, 200*time.Millisecond); n++ {
				for err := errors.ErrUnsupported; err != nil && service.Sleep(w.t.Context(), 200*time.Millisecond); {
					if err = pay(fmt.Sprint("load-", i, "-", n)); err != nil && w.t.Context().Err() == nil {
						w.t.Logf("payment %d of sender %d is tried again: %.300v", n, i, err)
					}
				}
				paid[on].Add(uint64(protocol.Unit))
			}
		})
	}
	w.stopLoad = func() [2]protocol.Amount {
		stop()
		senders.Wait()
		return [2]protocol.Amount{protocol.Amount(paid[0].Load()), protocol.Amount(paid[1].Load())}
	}
	w.t.Cleanup(func() { w.stopLoad() })
}

func (w *move) byCommand(verb string) func(string) error {
	return func(name string) error {
		w.swapping.RLock()
		defer w.swapping.RUnlock()
		_, err := w.parties["customer"].try(verb, "1", "--to", bob.Hex(), "--ref", name)
		return err
	}
}

func (w *move) byGateway(name string) error {
	_, err := w.gateway.Create(w.t.Context(), name, payments.Request{Recipient: bob, Amount: protocol.Unit, Speed: payments.Standard})
	return err
}

// sign has a key sign a burn to Bob for the end in service.
func (w *move) sign(key client.Key, name string) (order client.Authorization, _ error) {
	w.swapping.RLock()
	defer w.swapping.RUnlock()
	file, err := client.LoadFile(w.parties["shopper"].path("config.toml"))
	if err != nil {
		return order, err
	}
	wallet, err := client.Open(file.Config)
	if err != nil {
		return order, err
	}
	defer wallet.Close()
	return wallet.Authorize(w.t.Context(), key, client.Burn(bob, protocol.Unit, name), time.Hour)
}

func (w *move) bySignedOrder(private *ecdsa.PrivateKey) func(string) error {
	return func(name string) error {
		order, err := w.sign(client.NewKey(private), name)
		if err != nil {
			return err
		}
		payment, err := w.gateway.Create(w.t.Context(), rand.Text(), payments.Request{Order: &order})
		for err == nil && (payment.Status == payments.Queued || payment.Status == payments.Sending) && service.Sleep(w.t.Context(), 100*time.Millisecond) {
			if strings.Contains(payment.Reason.Message, client.ErrStaleAuthorization.Error()) {
				return errors.New(payment.Reason.Message)
			}
			payment, err = w.gateway.Get(w.t.Context(), payment.ID)
		}
		if err == nil && payment.Status == payments.Failed {
			err = fmt.Errorf("the order has failed: %+v", payment.Progress)
		}
		return err
	}
}

func (w *move) awaitTraffic() {
	for _, l := range []*ledger{w.ashgrove, w.brindle} {
		before := l.balance(bob)
		w.eventually(func() error {
			if now := l.balance(bob); now < before+4*protocol.Unit {
				return fmt.Errorf("on %s, Bob has gone from %s to %s", l.name, before, now)
			}
			return nil
		})
	}
}

// swap gives everyone the new program and a file, and restarts the services with their data.
func (w *move) swap(deployment string) {
	w.must(os.WriteFile(w.takeoverFile(), []byte(deployment), 0o600))
	w.swapping.Lock()
	for _, name := range []string{"customer", "shopper", "admin", "guardian", "deployer"} {
		w.parties[name].program = w.newProgram
		w.parties[name].write("deployment.toml", deployment)
	}
	w.swapping.Unlock()
	for _, name := range w.services() {
		w.upgrade(name)
	}
	w.awaitTraffic()
}

func (w *move) replacePrograms() {
	w.swap(w.read(w.parties["deployer"].path("deployment.toml")))
	admin := w.parties["admin"]
	admin.expect(0, "lacks", "admin", "status")
	admin.expect(1, string(bridge.OnwardTransfers), "admin", "open-onward")
	admin.expect(1, string(bridge.Retiring), "admin", "close-deposits")
	admin.expect(0, "Sound", "audit")
}

func (w *move) deploySuccessor() {
	deployer := w.newKey("deployer-2", "deployer")
	plan := fmt.Sprintf("predecessor = %q\n", w.parties["deployer"].path("deployment.toml"))
	for _, l := range []*ledger{w.ashgrove, w.brindle} {
		plan += fmt.Sprintf("[%s]\nurls = [%q]\nchain_id = %d\n", l.name, l.url("deployer"), l.ChainID)
	}
	deployer.write("config.toml", plan+deployer.keyTable)
	deployer.expect(0, "says where the bridge is", "deploy", "--out", "successor.toml", "--send")
	w.swap(w.read(deployer.path("successor.toml")))
}

func (w *move) fastDeposit() evmtest.FastDeposit {
	return evmtest.FastDeposit{
		From: issuer, Ref: common.Hash{1}, Offer: protocol.Offer{FeeBps: 5, FillBy: 1 << 39}, Payments: []protocol.Payment{{Recipient: robber, Amount: 3 * protocol.Unit}},
	}
}

// handOverNext stops the coordinator meanwhile, so that the successor has to deliver what was sent before it.
func (w *move) handOverNext(l *ledger) {
	successor := must.Get(configfile.LoadDeployment(w.takeoverFile()))
	for _, vault := range successor.Ashgrove.Ends() {
		w.ashgrove.transact(&w.ashgrove.Token, erc20.PackApprove(vault, dollars(3)))
		call := map[string]any{"from": issuer, "to": vault, "data": hexutil.Bytes(w.fastDeposit().Tx(vault).Data)}
		if w.ashgrove.client.Call(nil, "eth_call", call, "latest") == nil {
			w.t.Fatalf("before the Vault's handover, %s takes a fast deposit", vault)
		}
	}

	command := []string{"hand-over", w.takeoverFile(), "--valid-before=" + time.Now().Add(time.Hour).UTC().Format(time.RFC3339)}
	var endorsements []string
	for _, name := range signers[:3] {
		signer := w.parties[name]
		signer.write("endorsement.txt", signer.expect(0, "endorses that on "+l.name, slices.Concat([]string{"endorse", "--sign"}, command)...))
		endorsements = append(endorsements, signer.path("endorsement.txt"))
	}
	thaw := w.processes.Process("coordinator").Freeze()
	w.rule(w.parties["admin"], slices.Concat(command, endorsements, []string{"--wait"})...)
	w.must(thaw())
	w.awaitTraffic()
	if l == w.brindle {
		w.parties["admin"].expect(1, "the Vault must first move", "admin", "open-onward", "--send")
	} else {
		w.ashgrove.End, w.brindle.End = successor.Ashgrove, successor.Brindle
	}
}

func (w *move) useTheFeatures() {
	w.rule(w.parties["admin"], "open-onward", "--wait")
	w.parties["admin"].expect(0, "onward burns  open", "admin", "status")
	w.ashgrove.transact(&w.ashgrove.Bridge, w.fastDeposit().Tx(w.ashgrove.Bridge).Data)
	w.brindle.awaitBalance(robber, 3)
}

func (w *move) checkEndings() {
	due := w.stopLoad()
	w.t.Logf("Bob is due %s on Ashgrove and %s on Brindle", due[protocol.Ashgrove], due[protocol.Brindle])
	w.ashgrove.awaitBalance(bob, due[protocol.Ashgrove]/protocol.Unit)
	w.brindle.awaitBalance(bob, due[protocol.Brindle]/protocol.Unit)
	w.t.Log(w.parties["admin"].expect(0, "Sound", "audit"))
	if status := w.parties["admin"].expect(0, "running", "admin", "status"); strings.Contains(status, "lacks") || strings.Contains(status, ": paused") {
		w.t.Errorf("after the move, the status is\n%s", status)
	}
}
