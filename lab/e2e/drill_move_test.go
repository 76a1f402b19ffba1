package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/configfile"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/supervisor"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// These drills follow "Moving to new contracts" in docs/runbooks/upgrade.md.

func TestDrillOfAMoveWithAshgroveFirst(t *testing.T) { moveDrill(t, protocol.Ashgrove) }
func TestDrillOfAMoveWithBrindleFirst(t *testing.T)  { moveDrill(t, protocol.Brindle) }

func moveDrill(t *testing.T, first protocol.Side) {
	d := startDrill(t)
	once := client.Order{Direction: protocol.Deposits, To: d.bob.Address(), Amount: 5_000 * dollar, Reference: "paid before the move"}
	d.pay(d.alice, once, transfer.Minted)
	paid, err := d.Send(d.ctx, d.alice, once)
	d.must(err)
	d.note(d.alice, once, paid)

	file := d.deploySuccessor()
	tooEarly, unwritten := d.planSuccessorOf(file, network.WalletKey(5))
	d.trestle("deploy", "--send", "--config", tooEarly, "--out", unwritten).Expect(1, "not yet in service")
	next := d.startServicesOf(file)
	stopWallets := d.background(func(ctx context.Context) { d.sendWheneverOpen(ctx, next) })

	signer := d.net.ConfigFile(d.net.WithRole(network.Signer)[0])
	d.trestle("endorse", "hand-over", file, "--sign", "--config", signer).Expect(1, "is not closed")
	d.adminFails("not deployed as the successor", "close", d.net.DeploymentFile(), "--send")
	d.admin("brindle: done", "close", file, "--send", "--wait")
	d.admin("closed and drained", "drained", file, "--wait")
	debts := d.view(deployed.Ashgrove, vault.PackTotalOwed(), vault.UnpackTotalOwed)
	spent := [2]*big.Int{d.dailySpent(deployed.Ashgrove), d.dailySpent(deployed.Brindle)}
	if debts.Sign() == 0 || spent[0].Sign() == 0 || spent[1].Sign() == 0 {
		t.Fatalf("the drill is too easy, with debts of %s and %s of the caps spent", debts, spent)
	}

	endorsements := d.endorse("hand-over", file)
	d.adminFails("3 signers must endorse", "hand-over", file, endorsements[0], endorsements[1], "--send")
	d.admin(first.String()+": done", append([]string{"hand-over", file, "--only", first.String(), "--send"}, endorsements...)...)
	// The bridge stays half moved until transfers wait in the new outbox, and both monitors have seen that with finality.
	d.awaitSent(first, 8)
	for _, half := range []protocol.Deployment{deployed, d.successor} {
		if report := d.auditOf(half); !report.Sound {
			t.Errorf("while only %s has moved:\n%s", first, &report)
		}
	}
	d.admin("waiting for its predecessor", "status", "--deployment", file, "--only", first.Other().String())
	d.admin(first.Other().String()+": done", append([]string{"hand-over", file, "--send"}, d.endorse("hand-over", file)...)...)
	d.admin("Nothing to do", append([]string{"hand-over", file}, endorsements...)...)

	d.current = d.successor
	if again, err := next.Send(d.ctx, d.alice, once); err != nil || !again.Repeat || again.Tx != paid.Tx {
		t.Errorf("the successor answers a reference that was paid in %s with %+v, %v", paid.Tx, again, err)
	}
	d.awaitTraffic(audit.Report{}, 8)
	stopWallets()
	d.settle()

	for _, side := range protocol.Sides {
		old, now := d.status(deployed.End(side)), d.status(d.successor.End(side))
		if old.InPhase() != bridge.Retired || old.LastPause.Id+now.LastPause.Id != 0 {
			t.Errorf("%s: the old end is %s, and the ends were paused %d and %d times", side, old.InPhase(), old.LastPause.Id, now.LastPause.Id)
		}
		for _, cursor := range now.Cursors {
			spent[side].Add(spent[side], cursor.Value)
		}
		if got := d.dailySpent(d.successor.End(side)); got.Cmp(spent[side]) != 0 {
			t.Errorf("%s: the successor counts %s of its daily cap as spent, and the two ends have delivered %s", side, got, spent[side])
		}
	}
	d.checkMonitorsSawNoIncident()
	d.checkEveryTransferEndedOnce(audit.Report{})
	d.admin("wei of fees to "+common.HexToAddress(somebody).Hex(), "collect-fees", "--deployment", file, "--send")
	d.admin("Nothing to do", "collect-fees", "--deployment", file)
}

// A stolen admin can close the bridge to any contract that answers two questions, so the signers are the last check.
func TestAFalseSuccessorIsNeitherNamedNorEndorsed(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	var (
		file      string
		successor protocol.Deployment
	)
	for n, c := range []struct {
		refusal string
		minter  func(bridge.Settings, protocol.Route) []byte
	}{
		{"could stop its lane", func(s bridge.Settings, route protocol.Route) []byte {
			s.LaneLimits[0]++
			return s.CreationCode(route)
		}},
		{"for the addresses and chain IDs", func(s bridge.Settings, route protocol.Route) []byte {
			route.Destination.Bridge = deployed.Ashgrove.Bridge
			return s.CreationCode(route)
		}},
		// This constructor starts its free memory a word higher, and leaves the same code as ours.
		{"what created", func(s bridge.Settings, route protocol.Route) []byte {
			code := s.CreationCode(route)
			code[2] += 32
			return code
		}},
	} {
		deployer := network.WalletKey(n + 1)
		successor, file = deployed, filepath.Join(t.TempDir(), "successor.toml")
		successor.Ashgrove.Bridge = crypto.CreateAddress(w.net.Accounts[deployer], 0)
		successor.Brindle.Bridge = successor.Ashgrove.Bridge
		for side, end := range map[protocol.Side]*protocol.End{protocol.Ashgrove: &successor.Ashgrove, protocol.Brindle: &successor.Brindle} {
			settings := bridge.DefaultSettings(side)
			settings.Predecessor, settings.FeeRecipient = deployed.End(side).Bridge, common.HexToAddress(somebody)
			code := settings.CreationCode(successor.Route(side.Outbound()))
			if side == protocol.Brindle {
				code = c.minter(settings, successor.Route(side.Outbound()))
			}
			end.DeployedAt = w.create(deployer, side, code)
		}
		text, err := toml.Marshal(successor)
		w.must(errors.Join(err, os.WriteFile(file, text, 0o600)))
		w.adminFails(c.refusal, "close", file, "--send")
	}

	closing := vault.PackClose(successor.Ashgrove.Bridge)
	for _, side := range protocol.Sides {
		end := deployed.End(side)
		w.must(w.net.Transact(w.ctx, network.AdminKey, side, w.status(end).Governance, bridge.Governance.PackSchedule(end.Bridge, closing)))
	}
	for _, side := range protocol.Sides {
		networktest.Eventually(t, func() error { return w.net.Transact(w.ctx, network.AdminKey, side, deployed.End(side).Bridge, closing) })
	}
	w.admin("closed and drained", "drained", file, "--wait")
	w.trestle("endorse", "hand-over", file, "--sign", "--config", w.net.ConfigFile(w.net.WithRole(network.Signer)[0])).Expect(1, "what created")
}

// create returns the block of a contract's creation.
func (w *world) create(key string, on protocol.Side, code []byte) uint64 {
	w.t.Helper()
	sender := bind.NewKeyedTransactor(w.privateKey(key), new(big.Int).SetUint64(deployed.End(on).ChainID))
	_, tx, err := bind.DeployContract(sender, code, w.node(on), nil)
	w.must(err)
	receipt, err := bind.WaitMined(w.ctx, w.node(on), tx.Hash())
	w.must(err)
	return receipt.BlockNumber.Uint64()
}

// planSuccessorOf writes a plan, and names a file for its deployment. The successor has other lanes than the old bridge, and charges fees.
func (d *drill) planSuccessorOf(predecessor, deployer string) (config, file string) {
	dir := d.t.TempDir()
	plan := fmt.Sprintf("predecessor = %q\nlane_amounts = ['500', '20000', '100000']\n[key]\nkeystore = %q\npassword_file = %q\n",
		predecessor, d.net.Keystore(deployer), d.net.PasswordFile())
	for _, side := range protocol.Sides {
		plan += fmt.Sprintf("[%s]\nurls = [%q]\nchain_id = %d\ndeepest_reorg = 1\nconfirmations = [2, 3, 4]\nfees_gwei = [1, 2, 3]\nfee_recipient = %q\n"+
			"daily_cap = '1000000000'\nburst_cap = '2000000'\nburst_refill = '10s'\n", side, d.url(side), deployed.End(side).ChainID, somebody)
	}
	config, file = filepath.Join(dir, "plan.toml"), filepath.Join(dir, "successor.toml")
	d.must(os.WriteFile(config, []byte(plan), 0o600))
	return config, file
}

// deploySuccessor returns the new deployment file.
func (d *drill) deploySuccessor() string {
	config, file := d.planSuccessorOf(d.net.DeploymentFile(), network.WalletKey(4))
	d.trestle("deploy", "--send", "--config", config, "--out", file).Expect(0, "says where the bridge is")
	var err error
	d.successor, err = configfile.LoadDeployment(file)
	d.must(err)
	return file
}

// startServicesOf has each operator run a second service for the successor, and returns a client of it.
func (d *drill) startServicesOf(file string) *client.Client {
	port, guard, err := network.ClaimPorts()
	d.must(err)
	d.t.Cleanup(func() { guard.Close() })
	address := func() string { port++; return fmt.Sprint("127.0.0.1:", port) }
	// Two services that sent with one key would take each other's nonces.
	newKeys := map[network.Role]string{network.Coordinator: "coordinator-2", network.Monitor: network.WalletKey(5)}
	d.admin("brindle: done", "add-monitor", d.net.Accounts[newKeys[network.Monitor]].Hex(), "--send")

	var feeds []string
	for _, m := range slices.Concat(d.net.WithRole(network.Signer), d.net.WithRole(network.Coordinator), d.net.WithRole(network.Monitor)) {
		var config map[string]any
		text, err := os.ReadFile(d.net.ConfigFile(m))
		d.must(errors.Join(err, toml.Unmarshal(text, &config)))
		ops := address()
		config["deployment"], config["ops"].(map[string]any)["listen"] = file, ops
		if key, found := newKeys[m.Role]; found {
			config["key"].(map[string]any)["keystore"] = d.net.Keystore(key)
		}
		if m.Role == network.Coordinator {
			config["signers"] = feeds
		} else {
			config["data_dir"] = "successor-data"
		}
		switch m.Role {
		case network.Signer:
			config["listen"] = address()
			feeds = append(feeds, fmt.Sprint("http://", config["listen"]))
		case network.Monitor:
			d.monitors = append(d.monitors, "http://"+ops)
		}
		dir := filepath.Dir(d.net.ConfigFile(m))
		path, log := filepath.Join(dir, "successor.toml"), filepath.Join(dir, "successor.log")
		text, err = toml.Marshal(config)
		d.must(errors.Join(err, os.WriteFile(path, text, 0o600)))
		if m.Role != network.Coordinator { // Its feeds are still starting.
			d.trestle("doctor", string(m.Role), "--config", path).Expect(0, "this build's code and constructor", "is waiting")
		}
		_, err = d.net.Supervisor.Start(supervisor.Spec{
			Name: "successor/" + m.Name, Command: []string{d.net.Programs.Trestle, string(m.Role), "--config", path}, Dir: dir, LogFile: log,
		})
		d.must(err)
		d.t.Cleanup(func() {
			if text, _ := os.ReadFile(log); d.t.Failed() {
				d.t.Logf("the log of the successor's %s ends with:\n%s", m.Name, text[max(0, len(text)-2_000):])
			}
		})
	}
	config := d.clientFile().Config
	config.Deployment, config.Signers = d.successor, feeds
	return d.connect(config)
}

// sendWheneverOpen has Alice deposit and Bob burn through the successor, which refuses each until its ledger has moved.
func (d *drill) sendWheneverOpen(ctx context.Context, next *client.Client) {
	var wallets sync.WaitGroup
	for side, key := range []client.Key{d.alice, d.bob} {
		wallets.Go(func() {
			for n := protocol.Amount(1); service.Sleep(ctx, 200*time.Millisecond); n++ {
				order := client.Order{Direction: protocol.Side(side).Outbound(), To: d.carol.Address(), Amount: dollar + n, Reference: fmt.Sprint("after the move ", n)}
				// It is not interrupted, so that no transfer goes unrecorded.
				if sent, err := next.Send(d.t.Context(), key, order); err == nil {
					d.note(key, order, sent)
				} else if !errors.Is(err, client.ErrRefused) && d.t.Context().Err() == nil {
					d.t.Errorf("send through the successor: %v", err)
				}
			}
		})
	}
	wallets.Wait()
}

// note adds a wallet's transfer to those that must end once.
func (d *drill) note(key client.Key, order client.Order, sent client.Sent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	source := order.Direction.Source()
	d.fromWallets[source] = append(d.fromWallets[source],
		record.Sent{Transfer: scenario.Transfer{From: key.Address(), To: order.To, Amount: uint64(order.Amount)}, Tx: sent.Tx})
}

// awaitSent waits until the successor's outbox on one ledger has that many entries. Each takes at least a block.
func (d *drill) awaitSent(side protocol.Side, entries uint64) {
	d.t.Helper()
	networktest.Eventually(d.t, func() error {
		if sent := d.status(d.successor.End(side)).Sent().Total(); sent < entries {
			return fmt.Errorf("%s's new outbox has %d entries", side, sent)
		}
		return nil
	})
}

func (d *drill) dailySpent(end protocol.End) *big.Int {
	left := d.status(end).Allowance
	return new(big.Int).SetUint64(left.Limits.Daily - left.DailyRoom[0])
}

// checkMonitorsSawNoIncident also requires that they are ready, since a monitor that was down would not pause either.
func (d *drill) checkMonitorsSawNoIncident() {
	d.t.Helper()
	for _, url := range d.monitors {
		networktest.Eventually(d.t, func() error {
			var pages []byte
			for _, path := range []string{"/readyz", "/metrics"} {
				response, err := get(d.t.Context(), url+path)
				if err != nil {
					return err
				}
				page, _ := io.ReadAll(response.Body)
				if response.Body.Close(); response.StatusCode != http.StatusOK {
					return fmt.Errorf("%s%s: %s", url, path, page)
				}
				pages = append(pages, page...)
			}
			for _, side := range protocol.Sides {
				if !strings.Contains(string(pages), fmt.Sprintf(`trestle_monitor_alert{alert="incident",ledger=%q} 0`, side)) {
					d.t.Errorf("the monitor at %s reports an incident on %s", url, side)
				}
			}
			return nil
		})
	}
}
