package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func decoded[T any](w *world, args ...string) (value T) {
	w.t.Helper()
	run := w.trestle(append(args, "--json")...)
	run.Expect(0)
	w.must(json.Unmarshal(run.Out.Bytes(), &value))
	return value
}

func (w *world) hasMoved(dollars protocol.Amount) {
	w.t.Helper()
	balance := decoded[client.Balance](w, "balance")
	if balance.Ashgrove.Tokens != genesis.WalletDollars*protocol.Unit-dollars || balance.Brindle.Tokens != dollars {
		w.t.Fatalf("want %s on Brindle and the rest on Ashgrove, got %+v", dollars, balance)
	}
}

func TestThereAndBack(t *testing.T) {
	w := start(t, network.Options{})
	w.trestle("deposit", "1000.000001", "--quote").Expect(0, "Lane 1", "3 confirmations")
	w.trestle("deposit", "1000.000001", "--wait").Expect(0, "with --ref", "1000.000001 was minted", "deposits/1/1", "signatures 3 of 3")
	burn := decoded[payment](w, "burn", "0001000.0", "--final", "--ref", "back")
	if burn.Stage != transfer.Released || !burn.Final() || burn.Reference != "back" {
		t.Fatalf("got %+v", burn)
	}
	for _, name := range []string{burn.ID.String(), burn.Source.Hash.String(), burn.Destination.Hash.String()} {
		if got := decoded[[]transfer.Transfer](w, "status", name); len(got) != 1 || *got[0].Destination != *burn.Destination {
			t.Fatalf("%s is %+v", name, got)
		}
	}

	w.trestle("deposit", "1.0000001").Expect(2, "nothing was sent", "6 decimal places")
	w.trestle("deposit", "1e3").Expect(2, "not an amount")
	w.trestle("deposit", "250001").Expect(2, "largest transfer")
	w.trestle("deposit", "1", "--to", "0x1234").Expect(2, "not an address")
	w.trestle("deposit", "1", "--to", "0xAbcdefabcdefabcdefabcdefabcdefabcdefabcd").Expect(2, "checksum")
	w.trestle("burn", "1").Expect(2, "has 0.000001 on Brindle")
	w.trestle("deposit", "0.50", "--quote").Expect(2, "smallest transfer")
	w.trestle("status", "deposits/0/9").Expect(1, "no such transfer up to Ashgrove block")
	for line, phrase := range map[string]string{
		"status 0x12":                   "neither a transaction",
		"status deposits/9":             "not a transfer's ID",
		"balance --min-block 12":        "not a minimum block",
		"balance 0x12":                  "not an address",
		"balance --config nowhere.toml": "TRESTLE_CLIENT",
		"deposit":                       "accepts 1 arg",
		"deposit 1 --reff x":            "unknown flag",
		"deposit 1 --timeout soon":      "invalid argument",
		"depsit 1":                      "unknown command",
		"admin puase":                   "unknown command",
		"audit --deployment d.toml":     "--ashgrove",
		"signer --config":               "needs an argument",
	} {
		w.trestle(strings.Fields(line)...).Expect(64, phrase)
	}
	w.trestle("keys").Expect(0, "Available Commands")
	w.hasMoved(1)
}

func TestRelayWithBothCoordinatorsDead(t *testing.T) {
	w := start(t, network.Options{Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 2}})
	for _, coordinator := range w.net.WithRole(network.Coordinator) {
		w.net.Process(coordinator.Name).Kill()
	}
	deposit := decoded[payment](w, "deposit", "50")
	w.trestle("status", deposit.Source.Hash.String(), "--wait", "--timeout", "3s").Expect(1, "does not stop the transfer")
	w.trestle("relay", deposit.Source.Hash.String()).Expect(0, "3 of 3 signatures", "50 was minted")
	burn := decoded[payment](w, "burn", "20")
	w.trestle("relay", burn.ID.String()).Expect(0, "20 was paid")
	w.hasMoved(30 * protocol.Unit)
}

// The first run dies with its transaction in the pool, where the second cannot know that it is its own.
func TestAKilledPaymentIsRetriedAndPaidOnce(t *testing.T) {
	w := start(t, network.Options{})
	for _, step := range []struct {
		source protocol.Side
		args   []string
		moved  protocol.Amount
	}{
		{protocol.Ashgrove, []string{"deposit", "100", "--ref", "invoice", "--final"}, 100 * protocol.Unit},
		{protocol.Brindle, []string{"burn", "30", "--ref", "invoice", "--final"}, 70 * protocol.Unit},
	} {
		w.halt(step.source, true)
		killed := w.trestle(step.args...)
		networktest.AwaitPooled(t, w.net, step.source, 1)
		w.must(killed.Process.Kill())
		killed.Expect(-1)
		retry := w.trestle(step.args...)
		networktest.AwaitPooled(t, w.net, step.source, 2)
		w.halt(step.source, false)

		retry.Expect(0, "paid already")
		w.trestle(step.args...).Expect(0, "paid already")
		w.hasMoved(step.moved)
	}
}

// payment is what deposit and burn print with --json.
type payment struct {
	Reference string `json:"reference"`
	transfer.Transfer
}

func TestAWaitByIDOutlastsTheSignersAbsence(t *testing.T) {
	w := start(t, network.Options{})
	revive := w.net.Process("signer-3").Kill()
	deposit := decoded[payment](w, "deposit", "5")
	waiting := w.trestle("status", "deposits/0/1", "--wait")
	w.reaches(deposit.Source.Hash, transfer.Signing, transfer.ForQuorum)
	w.trestle("status", "deposits/0/1").Expect(0, "signing", "of 3 signatures")
	w.trestle("balance").Expect(0, "999995")
	w.must(revive())
	waiting.Expect(0, "5 was minted")
}

// Both ledgers are halted, a signer is frozen, and the key's password is lost.
func TestEveryAnswerNamesItsBlocksAndNeedsNoNewOne(t *testing.T) {
	w := start(t, network.Options{})
	paid := decoded[payment](w, "deposit", "5", "--final")
	w.net.Process("signer-1").Freeze()
	ashgrove, brindle := w.halt(protocol.Ashgrove, true), w.halt(protocol.Brindle, true)
	file := w.clientFile()
	file.Key.PasswordFile += ".lost"
	file.Ashgrove.MaxHeadAge.Duration, file.Brindle.MaxHeadAge.Duration = time.Hour, time.Hour
	flags := []string{"--config", w.saved(file), "--min-block", transfer.MinBlock{ashgrove, brindle}.String()}
	hashOf := func(side protocol.Side, height uint64) string {
		var block struct{ Hash string }
		w.must(w.node(side).Client().CallContext(w.ctx, &block, "eth_getBlockByNumber", hexutil.Uint64(height), false))
		return block.Hash
	}
	for line, exit := range map[string]int{
		"balance": 0, "deposit 1 --quote": 0, "burn 6 --quote": 0, "status " + paid.Source.Hash.Hex(): 0, "status " + common.Hash{1}.Hex(): 1, "status payouts/0/1": 1,
	} {
		args := append(strings.Fields(line), flags...)
		w.trestle(args...).Expect(exit, fmt.Sprintf("Ashgrove block %d and Brindle block %d", ashgrove, brindle))
		w.trestle(append(args, "--json")...).Expect(exit,
			`"ashgrove_hash": "`+hashOf(protocol.Ashgrove, ashgrove), `"brindle_hash": "`+hashOf(protocol.Brindle, brindle))
	}
	w.trestle(append([]string{"burn", "6", "--quote", "--json"}, flags...)...).Expect(0, `"fits": false`, "has 5 on Brindle, and needs 6")
	w.trestle("balance", "--min-block", fmt.Sprint("brindle:", brindle+1)).Expect(1, "cannot tell", fmt.Sprint("needs block ", brindle+1))
}
