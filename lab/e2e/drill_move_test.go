package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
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

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// These drills follow "Moving to new contracts" in docs/runbooks/upgrade.md.

func TestDrillOfAMoveFrom530cbd75(t *testing.T) { drillMove(t, bridge.Release530cbd75) }
func TestDrillOfAMoveFrom47ddc915(t *testing.T) { drillMove(t, bridge.Release47ddc915) }

func drillMove(t *testing.T, from bridge.Release) {
	d := startDrillWith(t, network.Options{Release: from})
	once := client.Order{Direction: protocol.Deposits, To: d.bob.Address(), Amount: 5_000 * dollar, Reference: "paid before the move"}
	d.pay(d.alice, once, transfer.Minted)
	paid, err := d.Send(d.ctx, d.alice, once)
	d.must(err)
	d.note(d.alice, once, paid)

	file := d.deploySuccessor()
	tooEarly, unwritten := d.planSuccessorOf(file, network.WalletKey(5))
	d.trestle("deploy", "--send", "--config", tooEarly, "--out", unwritten).Expect(1, "not yet in service")
	d.endorseHandOver(d.net.DeploymentFile()).Expect(1, "not deployed as the successor")
	d.endorseHandOver(file).Expect(0, "has this build's code", "Nothing was signed")
	d.endorseHandOver(file, "--sign").Expect(1, "would stop at the handover")
	next := d.swapFile(file)
	stopWallets := d.background(func(ctx context.Context) { d.keepSending(ctx, next) })
	const lowered = 900_000_000 * dollar
	d.admin("brindle: done", "caps", "--daily", lowered.String(), "--send")

	d.endorseHandOver(file, "--sign", "--only", "ashgrove").Expect(1, "the Minter must hand over before")
	for _, side := range []protocol.Side{protocol.Brindle, protocol.Ashgrove} {
		d.handOver(file, side)
		d.awaitTraffic(d.audit(), 8)
		for _, end := range slices.Concat(d.current.Ashgrove.Ends(), d.current.Ashgrove.Helpers(), d.net.Deployment().Ashgrove.Helpers()) {
			burn := minter.PackBurn(bindings.IMinterBurn{Amount: big.NewInt(int64(dollar)), ChainId: new(big.Int).SetUint64(deployed.Ashgrove.ChainID), Recipient: end})
			_, err := d.node(protocol.Brindle).CallContract(d.ctx, ethereum.CallMsg{From: d.bob.Address(), To: &d.current.Brindle.Bridge, Data: burn}, nil)
			if revert, _ := errors.AsType[bridge.Revert](bridge.Explain(err)); revert.Name != "BadRecipient" {
				t.Errorf("a burn to the contract %s gives %v", end, err)
			}
		}
	}
	d.endorseHandOver(file, "--sign").Expect(0, "Nothing to do")

	if again, err := next.Send(d.ctx, d.alice, once); err != nil || !again.Repeat || again.Tx != paid.Tx {
		t.Errorf("the successor answers a reference that was paid in %s with %+v, %v", paid.Tx, again, err)
	}
	stopWallets()
	d.settle()
	for _, side := range protocol.Sides {
		status, delivered := d.status(d.current.End(side)), uint64(0)
		for _, cursor := range status.Cursors {
			delivered += cursor.Value.Uint64()
		}
		if status.LastPause.Id != 0 || status.Caps().Daily != lowered || status.Allowance.DailyRoom[0] > uint64(lowered)-delivered {
			t.Errorf("%s: it was paused %d times and has delivered %d, and the caps are %+v", side, status.LastPause.Id, delivered, status.Allowance)
		}
	}
	d.checkMonitorsSawNoIncident()
	d.checkEveryTransferEndedOnce(audit.Report{})
}

// The dollar's issuer blocks the Escrow, so burns pile up. The bridge is then paused, and moves as it is.
func TestDrillOfAMoveWhilePausedAndUnableToPay(t *testing.T) {
	d := startDrill(t)
	d.admin("ashgrove: done", "terms", "--fees-gwei", "0,0,7", "--fee-recipient", somebody, "--only", "ashgrove", "--send", "--wait")
	large := client.Order{Direction: protocol.Deposits, To: d.bob.Address(), Amount: 60_000 * dollar, Reference: "with a fee"}
	d.note(d.alice, large, client.Sent{Tx: d.send(d.alice, large)})
	d.issuerCalls(token.PackBlacklist(deployed.Ashgrove.Custodian))
	file := d.deploySuccessor()
	d.swapFile(file)
	d.awaitAudit(func(r audit.Report) bool {
		return d.status(d.current.Brindle).Sent().Total() >= r.Ashgrove.Delivered+60
	})
	d.admin("done", "pause", "--send")
	before := d.audit()

	d.handOver(file, protocol.Brindle)
	d.handOver(file, protocol.Ashgrove)
	if after := d.audit(); !after.Ashgrove.Paused || !after.Brindle.Paused || after.InFlight != before.InFlight {
		t.Fatalf("the move has changed more than the ends:\n%s\n%s", &before, &after)
	}
	d.issuerCalls(token.PackUnBlacklist(deployed.Ashgrove.Custodian))
	d.admin("brindle: done", "resume", "--send", "--wait")
	d.settle()
	d.checkEveryTransferEndedOnce(audit.Report{})
	d.admin("7000000000 wei of fees to "+common.HexToAddress(somebody).Hex(), "collect-fees", "--send")
	d.admin("Nothing to do", "collect-fees")
}

// Every contract of the first bridge has other bytes than this build gives it, as with another compiler.
func TestABridgeOfAnotherReleaseCanMove(t *testing.T) {
	d := &drill{world: start(t, network.Options{Shape: withoutCoordinator, Wallets: 4})}
	deployer, accounts := network.WalletKey(1), d.net.Accounts
	layoutOn := func(side protocol.Side) bridge.Layout {
		return bridge.Layout{Deployer: accounts[deployer], Parts: bridge.AllParts(side)}
	}
	first := protocol.Deployment{
		Ashgrove: layoutOn(protocol.Ashgrove).End(protocol.End{ChainID: deployed.Ashgrove.ChainID, Token: deployed.Ashgrove.Token}),
		Brindle:  layoutOn(protocol.Brindle).End(protocol.End{ChainID: deployed.Brindle.ChainID}),
	}
	for side, end := range map[protocol.Side]*protocol.End{protocol.Ashgrove: &first.Ashgrove, protocol.Brindle: &first.Brindle} {
		layout, settings := layoutOn(side), evmtest.Settings(side, accounts[network.AdminKey], d.status(deployed.End(side)).Signers)
		settings.Executors, settings.Confirmations = true, [3]uint32{2, 3, 4}
		for _, part := range layout.Parts {
			end.DeployedAt = d.create(deployer, side, otherBuild(settings.Creation(part, layout, first.Leg(side.Outbound())).Input()))
		}
	}
	text, err := toml.Marshal(first)
	d.must(errors.Join(err, os.WriteFile(d.net.DeploymentFile(), text, 0o600)))
	d.admin("lacks this build's code", "status")

	file := d.deploySuccessor()
	d.must(os.WriteFile(d.net.DeploymentFile(), must.Get(os.ReadFile(file)), 0o600))
	d.handOver(file, protocol.Brindle)
	d.handOver(file, protocol.Ashgrove)
}

// otherBuild changes only the data with which a contract reverts on an overflow.
func otherBuild(code []byte) []byte {
	return bytes.ReplaceAll(code, crypto.Keccak256([]byte("Panic(uint256)"))[:4], []byte("oops"))
}

// A stolen admin can schedule a handover to any contract that answers one question, so the signers are the last check.
func TestAFalseSuccessorIsNeitherNamedNorEndorsed(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator, Wallets: 5})
	for n, c := range []struct {
		refusal string
		part    bridge.Part
		alter   func(code []byte, successor protocol.Deployment) []byte
	}{
		{"for the addresses and chain IDs", bridge.EndPart, func(code []byte, successor protocol.Deployment) []byte {
			return bytes.Replace(code, successor.Ashgrove.Bridge[:], deployed.Ashgrove.Bridge[:], 1) // Its own address is the same, and comes later.
		}},
		{"the Mints at", bridge.DeliveryPart, func(code []byte, _ protocol.Deployment) []byte { return otherBuild(code) }},
		{"the Reader at", bridge.ReaderPart, func(code []byte, _ protocol.Deployment) []byte { return otherBuild(code) }},
		// One dead end is another address with the same last bytes, which leaves the same code.
		{"what created", bridge.EndPart, func(code []byte, successor protocol.Deployment) []byte {
			code[bytes.LastIndex(code, successor.Ashgrove.Sponsor[:])]++
			return code
		}},
		// This constructor starts its free memory a word higher, and leaves the same code as ours.
		{"what created", bridge.EndPart, func(code []byte, _ protocol.Deployment) []byte {
			binary.BigEndian.PutUint16(code[1:], binary.BigEndian.Uint16(code[1:])+32)
			return code
		}},
	} {
		deployer := network.WalletKey(n + 1)
		plan := func(side protocol.Side) (bridge.Settings, bridge.Layout) {
			settings := bridge.DefaultSettings(side)
			settings.Inherited, settings.FeeRecipient = w.status(deployed.End(side)).Contracts, common.HexToAddress(somebody)
			return settings, bridge.Layout{Deployer: w.net.Accounts[deployer], Parts: settings.Parts(side, deployed.End(side))}
		}
		_, onAshgrove := plan(protocol.Ashgrove)
		_, onBrindle := plan(protocol.Brindle)
		successor := protocol.Deployment{Ashgrove: onAshgrove.End(deployed.Ashgrove), Brindle: onBrindle.End(deployed.Brindle)}
		for side, end := range map[protocol.Side]*protocol.End{protocol.Ashgrove: &successor.Ashgrove, protocol.Brindle: &successor.Brindle} {
			settings, layout := plan(side)
			for _, part := range layout.Parts {
				code := settings.Creation(part, layout, successor.Leg(side.Outbound())).Input()
				if side == protocol.Brindle && part == c.part {
					code = c.alter(code, successor)
				}
				end.CreatedIn = append(end.CreatedIn, w.create(deployer, side, code))
			}
		}
		file := filepath.Join(t.TempDir(), "successor.toml")
		text, err := toml.Marshal(successor)
		w.must(errors.Join(err, os.WriteFile(file, text, 0o600)))
		w.adminFails(c.refusal, "hand-over", file, file, inAnHour(), "--send")
		w.endorseHandOver(file, "--sign").Expect(1, c.refusal)
	}
}

func inAnHour() string {
	return "--valid-before=" + time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
}

func (w *world) endorseHandOver(file string, flags ...string) *networktest.Running {
	config := w.net.ConfigFile(w.net.WithRole(network.Signer)[0])
	return w.trestle(append([]string{"endorse", "hand-over", file, inAnHour(), "--config", config}, flags...)...)
}

// handOver has the signers endorse the next handover, which must be that side's, and the admin execute it.
func (d *drill) handOver(file string, side protocol.Side) {
	d.t.Helper()
	until := inAnHour()
	endorsements := d.endorse("hand-over", file, until)
	d.adminFails("3 signers must endorse", "hand-over", file, until, endorsements[0], endorsements[1], "--send")
	d.admin(side.String()+": done", append([]string{"hand-over", file, until, "--send", "--wait"}, endorsements...)...)
	d.admin("Nothing to do", append([]string{"hand-over", file, until, "--only", side.String()}, endorsements...)...)
	if end := d.current.End(side); d.status(end).Contracts.Endpoint != end.Bridge {
		d.t.Fatalf("the %s has not moved", side.Contract())
	}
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

// planSuccessorOf writes a plan, and names a file for its deployment.
func (d *drill) planSuccessorOf(predecessor, deployer string) (config, file string) {
	dir := d.t.TempDir()
	plan := fmt.Sprintf("predecessor = %q\n[key]\nkeystore = %q\npassword_file = %q\n", predecessor, d.net.Keystore(deployer), d.net.PasswordFile())
	for _, side := range protocol.Sides {
		plan += fmt.Sprintf("[%s]\nurls = [%q]\nchain_id = %d\n", side, d.url(side), deployed.End(side).ChainID)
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
	d.current, err = configfile.LoadDeployment(file)
	d.must(err)
	return file
}

// swapFile has each operator check the successor's file, and restart its service with that and the same data. It returns a client of it.
func (d *drill) swapFile(file string) *client.Client {
	text, err := os.ReadFile(file)
	d.must(errors.Join(err, os.WriteFile(d.net.DeploymentFile(), text, 0o600)))
	for _, m := range slices.Concat(d.net.WithRole(network.Signer), d.net.WithRole(network.Coordinator), d.net.WithRole(network.Monitor)) {
		d.trestle("doctor", string(m.Role), "--config", d.net.ConfigFile(m)).Expect(0, "this build's code and constructor")
		d.must(d.net.Process(m.Name).Restart())
		if m.Role != network.Coordinator { // It is not ready while the Escrow cannot pay.
			d.must(d.net.AwaitReady(d.ctx, []network.Member{m}, func(string) {}))
		}
	}
	config := d.clientFile().Config
	config.Deployment = d.current
	return d.connect(config)
}

// keepSending has Alice deposit and Bob burn with the successor's file. The users' load knows only the old ends.
func (d *drill) keepSending(ctx context.Context, next *client.Client) {
	var wallets sync.WaitGroup
	for side, key := range []client.Key{d.alice, d.bob} {
		wallets.Go(func() {
			for n := protocol.Amount(1); service.Sleep(ctx, 200*time.Millisecond); n++ {
				order := client.Order{Direction: protocol.Side(side).Outbound(), To: d.carol.Address(), Amount: dollar + n, Reference: fmt.Sprint("during the move ", n)}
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

// checkMonitorsSawNoIncident also requires that they are ready, since a monitor that was down would not pause either.
func (d *drill) checkMonitorsSawNoIncident() {
	d.t.Helper()
	for _, url := range network.URLs(d.net.WithRole(network.Monitor)) {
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
				if !strings.Contains(string(pages), fmt.Sprintf(`trestle_monitor_alert{alert="incident",ledger=%q,route="brindle"} 0`, side)) {
					d.t.Errorf("the monitor at %s reports an incident on %s", url, side)
				}
			}
			return nil
		})
	}
}
