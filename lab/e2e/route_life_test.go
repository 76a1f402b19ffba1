package e2e

import (
	"context"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// It follows "Adding a route" and "Retiring a route" in docs/routes.md, while Brindle carries 100 transfers a second each way.
// They are timed from their sending, which is stricter than P5.
func TestARouteIsAddedAndAnotherRetiredUnderLoad(t *testing.T) {
	s := networktest.Quick()
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}, {Name: "dunlin", ChainSettings: s.Brindle}}
	w := start(t, network.Options{Scenario: s, Wallets: 4, Shape: network.Shape{Validators: 1, Signers: 4, Coordinators: 2, Monitor: true, APIs: 1}})
	services := w.net.WithRole(network.Signer)
	for _, role := range []network.Role{network.Coordinator, network.Monitor, network.API} {
		services = append(services, w.net.WithRole(role)...)
	}
	restart := func(some ...network.Member) {
		for _, m := range some {
			w.must(w.net.Process(m.Name).Restart())
		}
		for _, m := range some {
			networktest.Eventually(t, func() error {
				response, err := get(w.ctx, m.ControlURL()+"/readyz/brindle")
				if err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusOK {
					err = fmt.Errorf("%s answers %s", m.Name, response.Status)
				}
				return err
			})
		}
	}

	// The lab's route to Dunlin is forgotten, so that only that ledger is left, and the operators' nodes of it.
	tables := map[string]any{}
	editTOML(t, w.net.NetworkFile(), func(file map[string]any) { file["route"] = file["route"].([]any)[:2] })
	files := map[string]string{"client": w.net.ClientFile()}
	for _, m := range services {
		files[m.Name] = w.net.ConfigFile(m)
	}
	for name, path := range files {
		editTOML(t, path, func(file map[string]any) {
			routes := file["route"].(map[string]any)
			tables[name] = routes["dunlin"]
			delete(routes, "dunlin")
		})
	}
	addTable := func(name string) {
		editTOML(t, files[name], func(file map[string]any) { file["route"].(map[string]any)["elm"] = tables[name] })
	}
	restart(services...)
	w.Client = w.connect(w.clientFile().Config)
	cedar, holder, payer := must.Get(w.On("cedar")), w.alice, w.key(network.WalletKey(4))
	must.Get(w.Pay(w.ctx, w.bob, client.Deposit(w.bob.Address(), 50_000*dollar, "funds"), client.WaitOptions{}))
	must.Get(cedar.Pay(w.ctx, holder, client.Deposit(holder.Address(), 30*dollar, "cedar:funds"), client.WaitOptions{}))
	w.must(w.net.Transact(w.ctx, network.WalletKey(4), protocol.Ashgrove, deployed.Ashgrove.Token, token.PackApprove(deployed.Ashgrove.Bridge, big.NewInt(1<<60))))
	stop := w.keepSending(map[client.Key]numberedOrder{payer: client.NumberedDeposit, w.bob: client.NumberedBurn})

	as := func(key string, args ...string) *networktest.Running {
		return w.trestle(append(args, "--keystore", w.net.Keystore(key), "--password-file", w.net.PasswordFile())...)
	}
	dunlin := w.net.On(2)
	plan := w.planRoute(dunlin, network.WalletKey(3))
	editTOML(t, plan, func(file map[string]any) {
		var signers []string
		for _, m := range w.net.WithRole(network.Signer) {
			signers = append(signers, w.net.Accounts[m.Name].Hex())
		}
		file["signers"], file["monitors"] = signers, []string{w.net.Accounts[dunlin.Own("monitor")].Hex()}
	})
	w.trestle("deploy", "--config", plan, "--network", w.net.NetworkFile(), "--route", "elm", "--send").Expect(0, "lists the route elm")
	for _, m := range services {
		addTable(m.Name)
		restart(m)
	}
	addTable("client")
	as(network.AdminKey, "admin", "connect", "--route", "elm", "--send", "--wait").Expect(0, "ashgrove/elm: done", "ashgrove/cedar: done")

	w.trestle("deposit", "5", "--route", "cedar").Expect(0) // It is under way when the route retires.
	as(network.AdminKey, "admin", "close-deposits", "--route", "cedar", "--send").Expect(0, "take no more deposits")
	w.trestle("deposit", "5", "--route", "cedar").Expect(2)
	w.trestle("burn", "20", "--route", "cedar", "--to", "elm", "--wait").Expect(0, "arrived")
	w.trestle("burn", "15", "--route", "cedar", "--wait").Expect(0, "released")
	w.trestle("burn", "8", "--route", "elm", "--wait").Expect(0, "released")

	count, worst := stop()
	if t.Logf("the slowest of Brindle's %d transfers took %s", count, worst.Round(100*time.Millisecond)); count < 1_000 || worst > 30*time.Second {
		t.Error("that is too few, or too slow")
	}
	report := strings.Join(strings.Fields(w.trestle("audit").Expect(0, "3 of 3 routes")), " ")
	if !strings.Contains(report, "cedar sound 0 ") || !strings.Contains(report, "elm sound 12 ") {
		t.Errorf("the audit says %s", report)
	}
}

func editTOML(t *testing.T, path string, edit func(map[string]any)) {
	t.Helper()
	var file map[string]any
	must.NoError(t, toml.Unmarshal(must.Get(os.ReadFile(path)), &file))
	edit(file)
	must.NoError(t, os.WriteFile(path, must.Get(toml.Marshal(file)), 0o600))
}

type numberedOrder = func(to common.Address, amount protocol.Amount, series string, number uint64) client.Order

// keepSending has each key send a batch of 100 every second. Stopping it waits for them all to be paid.
func (w *world) keepSending(senders map[client.Key]numberedOrder) (stop func() (count int, worst time.Duration)) {
	var batches sync.WaitGroup
	var mu sync.Mutex
	var count int
	var worst time.Duration
	carry := func(key client.Key, orders []client.Order) {
		began := time.Now()
		sent, err := w.SendBatch(w.ctx, key, orders)
		var ended []transfer.Transfer
		if err == nil {
			ended, err = w.Wait(w.ctx, sent.Tx, client.WaitOptions{})
		}
		mu.Lock()
		defer mu.Unlock()
		for _, one := range ended {
			if one.Stage != transfer.Minted && one.Stage != transfer.Released {
				err = fmt.Errorf("%s is %s", one.ID, one.Stage)
			}
		}
		if count, worst = count+len(ended), max(worst, time.Since(began)); err != nil || len(ended) != len(orders) {
			w.t.Errorf("a batch ended %d transfers: %v", len(ended), err)
		}
	}
	ctx, end := context.WithCancel(w.ctx)
	for key, order := range senders {
		batches.Go(func() {
			for number := uint64(0); service.Sleep(ctx, time.Second); {
				orders := make([]client.Order, 100)
				for i := range orders {
					orders[i] = order(common.Address{0xee, byte(i)}, dollar, "load", number)
					number++
				}
				batches.Go(func() { carry(key, orders) })
			}
		})
	}
	stop = func() (int, time.Duration) {
		end()
		batches.Wait()
		return count, worst
	}
	w.t.Cleanup(func() { stop() })
	return stop
}
