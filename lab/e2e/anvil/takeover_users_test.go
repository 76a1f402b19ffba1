//go:build anvil

package anvil

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// This file has what users do before a takeover, and what they find after it.

// oldTransfers counts those of useVersion1 and closeAndDrain.
const oldTransfers = 4 + 2*7

// oldReferences are those with which Alice pays Bob one dollar through version 1, in each direction.
var oldReferences = []string{"single", "batch 1a", "batch 1b", "sponsored", "batch 2a", "batch 2b", "last"}

var creditor = common.Address{0xc4}

func (w *takeover) startVersion1(hasSafe bool) {
	w.makeKeysWith(filepath.Join(w.oldDir, "trestle"), nil)
	if hasSafe {
		w.contracts = must.Get(thirdparty.Load(networktest.Root(w.t)))
		w.brindle.createSafes()
		w.parties["admin"].account, _ = w.ashgrove.createSafes()
		w.issueUSDC()
	} else {
		w.issueDollars()
	}
	w.newKey("sponsor", "alice")
	w.fund("deployer", "admin", "alice", "coordinator", "monitor")
	deployer := w.parties["deployer"]
	deployer.write("config.toml", regexp.MustCompile(`coordinators = .*\n`).ReplaceAllString(w.quickPlan(), ""))
	deployer.expect(0, "says where the bridge is", "deploy", "--send")
	w.shareDeployment()
	w.old = protocol.Deployment{Ashgrove: w.ashgrove.End, Brindle: w.brindle.End}
	w.writeWebhook()
	w.launch(signers[:3]...)
	w.launch("coordinator", "monitor", "api")
}

// quickPlan has few confirmations, because a takeover waits for them at almost every step.
func (w *takeover) quickPlan() string {
	return strings.NewReplacer("deepest_reorg = 2", "deepest_reorg = 1", "[3, 4, 5]", "[2, 2, 2]").Replace(w.plan())
}

func (w *takeover) writeWebhook() {
	api := w.parties["api"]
	api.write("config.toml", strings.Replace(api.config(), "http://127.0.0.1:1/", w.hook.URL+"/", 1))
}

func (w *takeover) useVersion1() {
	alice := w.oldAs("alice")
	w.rule(w.oldAs("admin"), "refuse", refused.Hex())
	w.rule(w.oldAs("admin"), "caps", "--daily", "100000000")
	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackBlacklist(creditor))
	w.depositByHand(issuer, 40)
	w.depositByHand(refused, 7)
	alice.expect(0, "minted", "deposit", "30000", "--wait")
	burn := bindings.IMinterBurn{Recipient: creditor, Amount: dollars(40), ChainId: new(big.Int).SetUint64(w.ashgrove.ChainID)}
	w.debtTx = w.brindle.transact(&w.brindle.Bridge, minter.PackBurn(burn)).TxHash

	alice.expect(0, "", "deposit", "1", "--to", bob.Hex(), "--ref", "single")
	alice.expect(0, "", "burn", "1", "--to", bob.Hex(), "--ref", "single")
	payer := networktest.Begin(w.t, networktest.Command(w.t, networktest.Patience,
		filepath.Join(w.oldDir, "payer"), alice.path("config.toml"), w.parties["sponsor"].path("config.toml"), bob.Hex()))
	w.must(payer.Finish())
	w.unsentOrder = payer.Out.String()
	alice.expect(3, "owed", "status", w.debtTx.Hex(), "--wait")
}

// depositByHand sends what a client would refuse. Both versions take the same call.
func (w *takeover) depositByHand(to common.Address, amount int64) common.Hash {
	l := w.ashgrove
	return l.transactAll([]thirdparty.Tx{
		{To: &l.Token, Data: erc20.PackApprove(l.Bridge, dollars(amount))},
		{To: &l.Bridge, Data: vault.PackDeposit(bindings.IVaultDeposit{Recipient: to, Amount: dollars(amount)})},
	})[1].TxHash
}

func (w *takeover) balances(custodian common.Address) map[string]protocol.Amount {
	found := map[string]protocol.Amount{"the bridge's dollars": w.ashgrove.balance(custodian), "the supply": w.brindle.view(erc20.PackTotalSupply())}
	for name, account := range map[string]common.Address{"alice": w.parties["alice"].account, "bob": bob, "issuer": issuer, "creditor": creditor, "refused": refused} {
		for _, l := range []*ledger{w.ashgrove, w.brindle} {
			if balance := l.balance(account); balance != 0 {
				found[name+" on "+l.name] = balance
			}
		}
	}
	return found
}

func (w *takeover) wantOldBalances() {
	w.t.Helper()
	const unit = protocol.Unit
	want := map[string]protocol.Amount{
		"the bridge's dollars": 30_040 * unit, "the supply": 30_000 * unit, "issuer on ashgrove": 99_960 * unit,
		"alice on ashgrove": 69_993 * unit, "alice on brindle": 29_993 * unit, "bob on ashgrove": 7 * unit, "bob on brindle": 7 * unit,
	}
	if now := w.balances(w.ashgrove.Custodian); !maps.Equal(now, want) || !maps.Equal(w.oldBalances, want) {
		w.t.Fatalf("the balances were %v, are %v, and should be %v", w.oldBalances, now, want)
	}
}

func (w *takeover) checkCarriedOver() {
	w.wantOldBalances()
	status := w.newAs("admin").expect(0, "running", "admin", "status")
	kept := regexp.MustCompile(`(?m)^  (caps .*|room +\S+ of the daily cap|signers .*|payouts .*|(admin|guardian) +0x\w+)`)
	if before, after := kept.FindAllString(w.oldStatus, -1), kept.FindAllString(status, -1); len(before) != 11 || !slices.Equal(before, after) {
		w.t.Errorf("the status was\n%s\nand is\n%s", w.oldStatus, status)
	}
	if strings.Count(status, "through the executor") != 4 || strings.Contains(status, " 100000000 of the daily cap") || !strings.Contains(status, " 100000000 a day") {
		w.t.Errorf("a role has no executor, or a cap was not spent or not lowered:\n%s", status)
	}

	if strings.Count(status, "monitors      ["+w.parties["monitor"].account.Hex()+"]") != 2 {
		w.t.Errorf("the monitor has lost its role, or the temporary one has kept it:\n%s", status)
	}
	w.checkDataFolders()
}

func (w *takeover) checkDataFolders() {
	if len(w.oldRecords) != 3*2*2 {
		w.t.Errorf("three signers had the records %v", slices.Collect(maps.Keys(w.oldRecords)))
	}
	for path, text := range w.oldRecords {
		if w.read(path) != text {
			w.t.Errorf("%s has changed", path)
		}
	}
	w.eventually(func() error {
		var memory struct {
			Content struct {
				Version1 struct{ Deployment protocol.Deployment }
			}
		}
		text := w.read(w.parties["monitor"].path("data/memory.json"))
		if w.must(json.Unmarshal([]byte(text), &memory)); memory.Content.Version1.Deployment.Identity() != w.old.Identity() {
			return fmt.Errorf("the monitor has not kept its old memory: %s", text)
		}
		return nil
	})
}

func (w *takeover) retryOldReferences() {
	alice, ctx := w.newAs("alice"), w.t.Context()
	bridge := must.Get(client.Open(must.Get(client.LoadFile(alice.path("config.toml"))).Config))
	defer bridge.Close()
	private := alice.stealKey()
	key, sponsor := client.NewKey(private), client.NewKey(w.parties["sponsor"].stealKey())
	for side, kind := range []func(common.Address, protocol.Amount, string) client.Order{client.Deposit, client.Burn} {
		verb := [...]string{"deposit", "burn"}[side]
		wantRepeat := func(sent client.Sent, err error) common.Hash {
			w.t.Helper()
			if err != nil || !sent.Repeat || sent.OtherBridge != w.old.End(protocol.Side(side)).Bridge {
				w.t.Fatalf("a retry of a %s gives %+v, %v", verb, sent, err)
			}
			return sent.Tx
		}
		for _, reference := range oldReferences {
			order := kind(bob, protocol.Unit, reference)
			tx := wantRepeat(bridge.Send(ctx, key, order)).Hex()
			wantRepeat(bridge.Submit(ctx, sponsor, must.Get(bridge.Authorize(ctx, key, order, networktest.Patience))))
			command, sdk := alice.begin([]string{verb, "1", "--to", bob.Hex(), "--ref", reference}), w.sendBySDK(crypto.FromECDSA(private), order)
			command.Expect(0, "has been paid already, in transaction "+tx)
			sdk.Expect(0, tx)
		}
		wantRepeat(bridge.SendBatch(ctx, key, []client.Order{kind(bob, protocol.Unit, "batch 1a"), kind(bob, protocol.Unit, "batch 1b")}))
		alice.expect(0, [...]string{"minted", "released"}[side], verb, "1", "--to", bob.Hex(), "--ref", "batch 1a", "--wait")
		alice.expect(2, "", verb, "2", "--to", bob.Hex(), "--ref", "batch 2b")
	}

	var unsent client.Authorization
	w.must(json.Unmarshal([]byte(w.unsentOrder), &unsent))
	if sent, err := bridge.Submit(ctx, sponsor, unsent); !errors.Is(err, client.ErrStaleAuthorization) {
		w.t.Errorf("an order that was signed for version 1 gives %+v, %v", sent, err)
	}
	w.oldAs("alice").expect(2, "", "deposit", "1", "--to", bob.Hex(), "--ref", "too late")
	w.oldAs("alice").expect(0, "minted", "status", "deposits/2/1")
	w.wantOldBalances()
}

func (w *takeover) sendBySDK(key hexutil.Bytes, order client.Order) *networktest.Running {
	command := networktest.TypeScript(w.t, "sdk/test/send-once.ts")
	command.Env = append(command.Env, "ATTEMPT="+string(must.Get(json.Marshal(map[string]any{
		"way": "single", "deployment": protocol.Deployment{Ashgrove: w.ashgrove.End, Brindle: w.brindle.End},
		"ashgrove": "http://" + w.ashgrove.address, "brindle": "http://" + w.brindle.address,
		"key": key, "contract": common.Address{}, "orders": []client.Order{order}, "timeoutMs": networktest.Patience.Milliseconds(),
	}))))
	return networktest.Begin(w.t, command)
}

// newTransfers counts those of useTheNewBridge.
const newTransfers = 3

func (w *takeover) useTheNewBridge() {
	alice := w.newAs("alice")
	refund := w.depositByHand(refused, 7)
	alice.expect(0, "minted", "deposit", "1", "--to", bob.Hex(), "--ref", "too late", "--wait")
	alice.expect(0, "released", "burn", "29993", "--number", "1", "--wait")
	alice.expect(3, "refunded", "status", refund.Hex(), "--wait")

	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackUnBlacklist(creditor))
	w.newAs("sponsor").expect(0, "is paid", "pay-debt", creditor.Hex())
	w.newAs("sponsor").expect(2, "nothing", "pay-debt", creditor.Hex())
	const unit = protocol.Unit
	want := map[string]protocol.Amount{
		"the bridge's dollars": 8 * unit, "the supply": 8 * unit, "issuer on ashgrove": 99_960 * unit, "creditor on ashgrove": 40 * unit,
		"alice on ashgrove": 99_985 * unit, "bob on ashgrove": 7 * unit, "bob on brindle": 8 * unit,
	}
	if got := w.balances(w.ashgrove.Custodian); !maps.Equal(got, want) {
		w.t.Errorf("the balances are %v, and should be %v", got, want)
	}
}

func (w *takeover) checkCalm() {
	w.newAs("admin").expect(0, "Sound", "audit", "--full")
	for side, l := range []*ledger{w.ashgrove, w.brindle} {
		w.awaitMetric("monitor", fmt.Sprintf(`trestle_monitor_alert{alert="incident",ledger=%q,route="brindle"} 0`, l.name))
		for _, name := range []string{"monitor", "temporary-monitor"} {
			if sent := l.number("eth_getTransactionCount", w.parties[name].account, "pending"); sent != 0 {
				w.t.Errorf("%s has sent %d transactions on %s", name, sent, protocol.Side(side))
			}
		}
	}
}
