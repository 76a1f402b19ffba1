package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

const somebody = "0x00000000000000000000000000000000000000aa"

// ledgersOnly has no bridge service at all.
var ledgersOnly = network.Options{Shape: network.Shape{Validators: 1}}

func TestCapsFallAtOnceAndRiseThroughTheTimelock(t *testing.T) {
	w := start(t, ledgersOnly)
	change := []string{"caps", "--daily", "1000000", "--burst", "50000000", "--only", "brindle"}
	w.adminFails("too low", "caps", "--daily", "250000")
	w.admin("Nothing was sent", change...)
	w.admin("caps          2000000000 a day", "status", "--only", "brindle")

	w.admin("Not executed yet", append(change, "--send")...)
	status := w.admin("setCaps daily=1000000 burst=50000000", "status")
	if !strings.Contains(status, "caps          1000000 a day, and bursts of 5000000 ") {
		t.Error("only the lowering should have happened")
	}

	id := regexp.MustCompile(`change +(0x\w{64})`).FindStringSubmatch(status)[1]
	w.admin("brindle: done", "cancel", id, "--send")
	w.admin("not scheduled", change...)
	w.admin("Waiting for the timelock", append(change, "--send", "--wait")...)
	w.admin("caps          1000000 a day, and bursts of 50000000 ", "status")
	w.admin("Nothing to do", append(change, "--send")...)
}

func TestRolesAndRefusals(t *testing.T) {
	w := start(t, ledgersOnly)
	stranger := []string{"--send", "--keystore", w.net.Keystore(network.AttackerKey)}
	w.adminFails("NotMonitor", append([]string{"pause"}, stranger...)...)
	w.admin("done", "add-monitor", w.net.Accounts[network.AttackerKey].Hex(), "--send")
	w.admin("done", append([]string{"pause"}, stranger...)...)
	w.adminFails("that takes the key of", append([]string{"resume"}, stranger...)...)
	w.admin("sound", "resume", "--send")
	w.admin("done", "remove-monitor", w.net.Accounts[network.AttackerKey].Hex(), "--send")

	w.adminFails("is not a signer", "rotate", "--remove", somebody, "--add", w.net.Accounts[network.AttackerKey].Hex())
	w.adminFails("must be a majority", "rotate", "--add", somebody)
	w.startAdmin([]string{"refuse", "0x00000000000000000000000000000000000000Aa"}).Expect(64, "checksum")
	w.adminFails("pause` first", "repair")

	w.adminFails("releases would stop", "payout-rules", "--gas", "20000000")
	w.adminFails("is not a listed coordinator", "unlist-coordinator", somebody)
	w.startAdmin([]string{"refuse", somebody, "--only", "ashgrove"}).Expect(64, "only brindle")
	w.admin("done", "refuse", somebody, "--send")
	w.admin("Nothing to do", "refuse", somebody)
	w.admin("done", "allow", somebody, "--send")

	w.adminFails("no list of coordinators", "list-coordinator", somebody, "--only", "ashgrove")
	w.admin("brindle: done", "list-coordinator", somebody, "--send")
	w.admin(common.HexToAddress(somebody).Hex()+"]", "status")
	w.admin("brindle: done", "unlist-coordinator", somebody, "--send")
	w.admin("Nothing to do", "unlist-coordinator", somebody)

	heir := network.WalletKey(1)
	w.adminFails("cannot create a contract", "nominate-admin", somebody, "--calldata")
	w.startAdmin([]string{"nominate-admin", somebody, "--executor", somebody}).Expect(64, "ashgrove:ADDRESS")
	w.startAdmin([]string{"confirmations", "3,4,5"}).Expect(64, "name one with --only")
	w.startAdmin([]string{"terms", "--fees-gwei", "1,2"}).Expect(64, "one for each lane")
	changes := [][]string{
		{"terms", "--minimum", "2.5", "--fees-gwei", "0,7,70", "--fee-recipient", somebody},
		{"confirmations", "3,4,5", "--only", "brindle"},
		{"checkpoint-size", "64", "--only", "ashgrove"},
		{"payout-rules", "--gas", "250000", "--probe=false"},
		{"nominate-admin", w.net.Accounts[heir].Hex()},
	}
	for _, change := range changes {
		w.admin("Not executed yet", append(change, "--send")...)
	}
	for _, change := range changes {
		w.admin("done", append(change, "--send", "--wait")...)
	}
	w.startAdmin([]string{"status"}).Expect(0, "at least 2.5 a transfer, and fees of [0 7 70] gwei", "after [3 4 5] confirmations",
		"checkpoints of 64 entries", "250000 gas for the token, and the probe off")
	w.adminFails("that takes the key of", "accept", "admin", w.net.Accounts[heir].Hex(), "--send")
	w.admin("brindle: done", "accept", "admin", w.net.Accounts[heir].Hex(), "--send", "--keystore", w.net.Keystore(heir))
	w.adminFails("that takes the key of", "refuse", somebody, "--send")
}

// The printed transactions are sent by another program, as a multisig would.
func TestCalldataForAMultisig(t *testing.T) {
	w := start(t, ledgersOnly)
	change := []string{"rotate", "--remove", w.net.Accounts["signer-1"].Hex(), "--add", somebody, "--only", "ashgrove"}
	printed := regexp.MustCompile(`to +(\w+)\n +data +(\w+)`).FindAllStringSubmatch(w.admin("Send now", append(change, "--calldata")...), -1)
	if len(printed) != 2 || printed[0][1] != genesis.Address(protocol.Ashgrove, bridge.AdminPart).Hex() {
		t.Fatalf("want two calls for the admin's executor, got %v", printed)
	}
	w.cast(network.AdminKey, protocol.Ashgrove, printed[0][1], printed[0][2])
	networktest.Eventually(t, func() error {
		if status := w.admin("setSigners", "status"); !strings.Contains(status, "and ready") {
			return errors.New(status)
		}
		return nil
	})
	w.cast(network.AdminKey, protocol.Ashgrove, printed[1][1], printed[1][2])
	w.admin("Nothing to do", change...)
	w.adminFails("is not a signer", "rotate", "--remove", w.net.Accounts[network.AttackerKey].Hex(), "--add", somebody, "--only", "ashgrove")

	w.admin("done", "pause", "--send")
	for _, side := range protocol.Sides {
		w.admin(fmt.Sprintf("%x", w.resumption(side)), "resume", "--calldata")
	}
}

func TestPauseAndCancelDoNotWaitForALedgerThatIsDown(t *testing.T) {
	w := start(t, ledgersOnly)
	w.admin("Not executed yet", "set-guardian", somebody, "--send")
	w.net.Process(w.net.Validators(protocol.Ashgrove)[0].Name).Kill()
	w.adminFails("brindle: done", "pause", "--send", "--wait=false")
	w.adminFails("brindle: done", "cancel-all", "--send", "--keystore", w.net.Keystore(network.GuardianKey))
	w.admin("brindle: paused", "status", "--only", "brindle")
}

// operate runs one of the operator's commands against the first validators.
func (w *world) operate(args ...string) *networktest.Running {
	return w.trestle(append(args, "--ashgrove", w.url(protocol.Ashgrove), "--brindle", w.url(protocol.Brindle))...)
}

// admin runs `trestle admin`, and requires that it succeeds and says something. --send signs with the admin's key.
func (w *world) admin(says string, args ...string) string {
	w.t.Helper()
	return w.startAdmin(args).Expect(0, says)
}

// adminFails is admin for a command that must fail.
func (w *world) adminFails(says string, args ...string) {
	w.t.Helper()
	w.startAdmin(args).Expect(1, says)
}

func (w *world) startAdmin(args []string) *networktest.Running {
	w.t.Helper()
	if !slices.Contains(args, "--keystore") {
		args = append(args, "--keystore", w.net.Keystore(network.AdminKey))
	}
	if !slices.Contains(args, "--deployment") {
		args = append(args, "--deployment", w.net.DeploymentFile())
	}
	w.t.Log("trestle admin", args[0])
	return w.operate(slices.Concat([]string{"admin"}, args, []string{"--password-file", w.net.PasswordFile()})...)
}

// endorse has each signer's operator run `trestle endorse`, and returns a file with the output of each.
func (w *world) endorse(args ...string) (files []string) {
	w.t.Helper()
	dir := w.t.TempDir()
	for _, signer := range w.net.WithRole(network.Signer) {
		output := w.trestle(slices.Concat([]string{"endorse"}, args, []string{"--sign", "--config", w.net.ConfigFile(signer)})...).Expect(0, "endorses")
		files = append(files, filepath.Join(dir, signer.Name))
		w.must(os.WriteFile(files[len(files)-1], []byte(output), 0o600))
	}
	return files
}

// newExecutor creates an account's executors with its own key, and returns the flag that names them.
func (w *world) newExecutor(key string) string {
	w.t.Helper()
	said := w.admin("--executor", "new-executor", w.net.Accounts[key].Hex(), "--send", "--wait", "--keystore", w.net.Keystore(key))
	return "--executor=" + regexp.MustCompile(`--executor (\S+)`).FindStringSubmatch(said)[1]
}

// newest returns a contract as its ledger's first validator has it, and that validator's newest block.
func (w *world) newest(end protocol.End) (contract bridge.Bridge, block common.Hash, done func()) {
	side := protocol.Brindle
	if end.ChainID == deployed.Ashgrove.ChainID {
		side = protocol.Ashgrove
	}
	var nodes *ethrpc.Node
	var head ethrpc.Header
	networktest.Eventually(w.t, func() (err error) { // A new connection's probe gives a busy node only a few seconds.
		nodes = ethrpc.Dial(end.ChainID, w.url(side))
		if head, err = nodes.Head(w.t.Context()); err != nil {
			nodes.Close()
		}
		return err
	})
	return bridge.Bridge{RPC: nodes, End: end}, head.Hash, nodes.Close
}

func (w *world) status(end protocol.End) bridge.Status {
	contract, block, done := w.newest(end)
	defer done()
	status, err := contract.Status(w.t.Context(), block)
	w.must(err)
	return status
}

// view reads a ledger's custodian.
func (w *world) view(end protocol.End, input []byte, unpack func([]byte) (*big.Int, error)) *big.Int {
	contract, block, done := w.newest(end)
	defer done()
	value, err := bridge.View(w.t.Context(), contract.RPC, end.Custodian, block, input, unpack)
	w.must(err)
	return value
}

// auditOf runs `trestle audit` as a stranger would, with nothing but URLs and addresses.
func (w *world) auditOf(d protocol.Deployment, args ...string) (report audit.Report) {
	w.t.Helper()
	run := w.operate(append([]string{"audit", "--json", "--vault", d.Ashgrove.Bridge.Hex(), "--minter", d.Brindle.Bridge.Hex()}, args...)...)
	if err := run.Wait(); json.Unmarshal(run.Out.Bytes(), &report) != nil || report.Sound != (err == nil) {
		w.t.Fatalf("the audit's exit (%v) and its report disagree:\n%.2500s%s", err, &run.Out, &run.Err)
	}
	return report
}

// cast sends a transaction with a tool that knows nothing of the bridge.
func (w *world) cast(key string, on protocol.Side, args ...string) {
	w.t.Helper()
	args = slices.Concat([]string{"send"}, args, []string{"--json", "--rpc-url", w.url(on), "--keystore", w.net.Keystore(key), "--password-file", w.net.PasswordFile()})
	cast := networktest.Command(w.t, networktest.Patience, filepath.Join(networktest.Root(w.t), "scripts", "cast"), args...)
	networktest.Begin(w.t, cast).Expect(0, `"status":"0x1"`)
}
