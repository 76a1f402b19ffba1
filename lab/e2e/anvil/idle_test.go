//go:build anvil

package anvil

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// Brindle makes a block only for a transaction. No service runs, so only the admin's commands can cause one.
func TestARecoveryAndAMoveOnAnIdleLedger(t *testing.T) {
	t.Parallel()
	w := newWorld(t, func(l *ledger) { startAnvilWith(l, "--slots-in-an-epoch", "0") })
	a, b := w.ashgrove, w.brindle
	w.makeKeys(nil)
	w.issueDollars()
	w.fund("deployer", "admin", "alice")
	deployer, admin := w.parties["deployer"], w.parties["admin"]
	plan := w.planForIdleBrindle()
	deployer.write("config.toml", plan)
	deployer.expect(0, "", "deploy", "--send")
	w.shareDeployment()
	plan = regexp.MustCompile(`(?m)^(timelock|signers|monitors|dollar|token_name|token_symbol|admin|guardian|deepest_reorg|confirmations|finality_tag|fee\w+|\w+_cap|burst_refill) = .*\n`).ReplaceAllString(plan, "")
	alice := w.parties["alice"]
	alice.write("config.toml", "predecessor = 'deployment.toml'\n"+plan)
	alice.expect(0, "", "deploy", "--send", "--out", "successor.toml")
	successor := alice.path("successor.toml")
	for _, name := range append(signers[:3:3], "admin") {
		p := w.parties[name]
		p.write("deployment.toml", w.read(successor))
		p.write("config.toml", strings.Replace(p.config(), "[brindle]\n", "[brindle]\nmax_head_age = '1h'\n", 1))
	}
	b.hold()

	var stolen []keys.Key
	for _, name := range signers[:3] {
		stolen = append(stolen, keys.InMemory(w.parties[name].stealKey()))
	}
	slices.SortFunc(stolen, func(a, b keys.Key) int { return a.Address().Cmp(b.Address()) })
	thief := b.newThief(protocol.Deployment{Ashgrove: a.End, Brindle: b.End}.Leg(protocol.Deposits), stolen)
	thief.step()
	b.awaitBalance(robber, 900)

	// A command without a key needs somebody's transaction, as the runbook says.
	withBlocks := func(code int, want string, args ...string) {
		t.Helper()
		done, ended := make(chan struct{}), make(chan struct{})
		defer func() { close(done); <-ended }()
		go func() {
			for {
				select {
				case <-done:
					close(ended)
					return
				case <-time.After(time.Second):
					_ = b.client.Call(nil, "eth_sendTransaction", map[string]any{"from": issuer, "to": issuer, "gas": hexutil.Uint64(21_000)})
				}
			}
		}()
		admin.expect(code, want, args...)
	}
	admin.expect(0, "", "admin", "pause", "--send")
	withBlocks(1, "UNSOUND", "audit")
	a.transact(&a.Token, erc20.PackTransfer(a.Custodian, dollars(900)))
	admin.expect(0, "brindle: done", "admin", "repair", "--send", "--wait")
	admin.expect(0, "brindle: done", "admin", "resume", "--send", "--wait")
	admin.expect(0, "Nothing to do", "admin", "resume", "--send")

	until := "--valid-before=" + time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	for _, l := range []*ledger{b, a} {
		handOver := []string{"admin", "hand-over", successor, until, "--send", "--wait"}
		for i, name := range signers[:3] {
			file := fmt.Sprint("signer-", i, ".txt")
			admin.write(file, w.parties[name].expect(0, "", "endorse", "hand-over", successor, until, "--sign"))
			handOver = append(handOver, file)
		}
		admin.expect(0, l.name+": done", handOver...)
		if l.word(l.Inbox, bridge.Inbox.PackEndpoint()) == common.BytesToHash(l.Bridge[:]) {
			t.Fatalf("%s has not moved", l.name)
		}
	}
	a.awaitBalance(a.Custodian, 900)
}

func TestALostCreationIsSentAgainOnAnIdleLedger(t *testing.T) {
	t.Parallel()
	w := newWorld(t, func(l *ledger) { startAnvilWith(l, "--slots-in-an-epoch", "0") })
	w.makeKeys(nil)
	w.issueDollars()
	w.fund("deployer")
	deployer, b := w.parties["deployer"], w.brindle
	deployer.write("config.toml", w.planForIdleBrindle())
	b.do("evm_setIntervalMining", 0)

	deploying := deployer.begin([]string{"deploy", "--send"})
	w.eventually(func() error {
		var pool struct{ Pending hexutil.Uint64 }
		if err := b.client.Call(&pool, "txpool_status"); err != nil || pool.Pending == 0 {
			return errors.Join(err, errors.New("the Minter's creation has not been sent"))
		}
		return nil
	})
	b.do("anvil_dropAllTransactions")
	b.hold()
	deploying.Expect(0, "")
}

func (w *world) planForIdleBrindle() string {
	const byDepth = "deepest_reorg = 2\nconfirmations = [3, 4, 5]"
	plan := w.plan()
	at := strings.LastIndex(plan, byDepth)
	return plan[:at] + "finality_tag = 'finalized'\nconfirmations = [1, 1, 1]" + plan[at+len(byDepth):]
}
