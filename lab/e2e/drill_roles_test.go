package e2e

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// These drills follow docs/runbooks/roles.md.

const maxScheduled = 64

func TestDrillOfAStolenAdmin(t *testing.T) {
	// The guardian races the timelock, which is therefore long enough for a busy machine.
	const timelock = 20
	d := startDrillWith(t, network.Options{TimelockSeconds: timelock})
	accounts, heir := d.net.Accounts, network.WalletKey(1)
	monitor, before := accounts["monitor"].Hex(), d.status(deployed.Brindle)
	as := func(key string, args ...string) []string {
		return append(args, "--send", "--keystore", d.net.Keystore(key))
	}

	executors := d.newExecutor(heir)
	d.admin("brindle: done", "remove-monitor", monitor, "--send")
	var rounds [2]atomic.Int64
	var thieves []func()
	// The race begins with the guardian's command. What the test does before that may take any time.
	var mayExecute atomic.Bool
	for _, side := range protocol.Sides {
		thieves = append(thieves, d.misuseAdminKey(side, &rounds[side], &mayExecute))
	}
	networktest.Eventually(t, func() error {
		if status := d.admin("monitors      []", "status"); strings.Count(status, "  change ") != 2*maxScheduled {
			return fmt.Errorf("the schedules are not full:\n%.2000s", status)
		}
		return nil
	})
	d.admin("setGuardian "+accounts[network.AttackerKey].Hex(), "status")

	d.startAdmin(as(network.GuardianKey, "cancel-all", "--watch"))
	time.AfterFunc(timelock*time.Second, func() { mayExecute.Store(true) })
	until := inAnHour()
	endorsements := d.endorse("replace", "admin", accounts[heir].Hex(), until, executors)
	// The endorsements are public, and of no use to the thief.
	d.adminFails("the endorsements of 0", as(network.AdminKey, append([]string{"replace", "guardian", accounts[network.AttackerKey].Hex(), until, d.newExecutor(network.AttackerKey)}, endorsements...)...)...)
	networktest.Eventually(t, func() error { // As the runbook says, a cancellation can come between.
		run := d.startAdmin(as(network.GuardianKey, append([]string{"replace", "admin", accounts[heir].Hex(), until, executors}, endorsements...)...))
		err := run.Wait()
		if err != nil && !strings.Contains(run.Err.String(), "another command has run") {
			t.Fatalf("%v: %s", err, &run.Err)
		}
		return err
	})
	d.adminFails("too early", as(heir, "accept", "admin", accounts[heir].Hex())...)
	d.admin("brindle: done", as(heir, "accept", "admin", accounts[heir].Hex(), "--wait")...)
	for _, stop := range thieves {
		stop()
	}

	d.adminFails("that takes the key of", "add-monitor", monitor, "--send")
	d.admin("brindle: done", as(heir, "add-monitor", monitor)...)
	for _, side := range protocol.Sides {
		status := d.status(deployed.End(side))
		executed, err := d.node(side).FilterLogs(t.Context(), ethereum.FilterQuery{
			Addresses: []common.Address{status.Contracts.Governance}, Topics: [][]common.Hash{{bridge.Governance.GetABI().Events["Executed"].ID}},
		})
		d.must(err)
		shown := d.admin("guardian      "+accounts[network.GuardianKey].Hex(), "status", "--only", side.String())
		if len(executed) > 0 || !slices.Equal(status.Signers, before.Signers) || strings.Contains(shown, "  change ") || rounds[side].Load() < 3 {
			t.Errorf("%s: in %d rounds the thief executed %d changes, and left:\n%s", side, rounds[side].Load(), len(executed), shown)
		}
	}
	d.awaitTraffic(d.audit(), 20)
	d.settle()
	d.checkMonitorsSawNoIncident()
	d.checkEveryTransferEndedOnce(audit.Report{})
}

// misuseAdminKey tries again and again to execute each way of taking the bridge, and keeps the schedule full of those
// and of decoys. Until it may execute, or the guardian has cancelled there, it tries that only in its first round.
func (d *drill) misuseAdminKey(side protocol.Side, rounds *atomic.Int64, mayExecute *atomic.Bool) (stop func()) {
	end, thief := deployed.End(side), d.net.Accounts[network.AttackerKey]
	governance, executor := d.status(end).Contracts.Governance, genesis.Address(side, bridge.AdminPart)
	attacks := []bindings.IExecutorCall{
		{Target: governance, Data: bridge.Governance.PackSetGuardian(thief)},
		{Target: governance, Data: bridge.Governance.PackNominateAdmin(thief)},
		{Target: governance, Data: bridge.Governance.PackSetSigners([]common.Address{{1}, {2}, {3}}, 3)},
		{Target: end.Inbox, Data: bridge.Inbox.PackSetCaps(bindings.CapLimits{Daily: 1 << 60, Burst: 1 << 55, RefillSeconds: 1})},
	}
	var flood []bindings.IExecutorCall
	for i := range maxScheduled {
		change := bindings.IExecutorCall{Target: end.Inbox, Data: bridge.Inbox.PackSetCheckpointSize(uint32(i))}
		if i < len(attacks) {
			change = attacks[i]
		}
		flood = append(flood, bindings.IExecutorCall{Target: governance, Data: bridge.Governance.PackSchedule(change.Target, change.Data)})
	}
	// Those that fail leave the history as it is, so all of a round's commands name the same one.
	commands := append(slices.Collect(slices.Chunk(attacks, 1)), flood)

	node, key, signer := d.node(side), d.privateKey(network.AdminKey), types.LatestSignerForChainID(new(big.Int).SetUint64(end.ChainID))
	price := big.NewInt(100 * params.GWei)
	guardian := d.net.Accounts[network.GuardianKey]
	idle, err := node.NonceAt(d.t.Context(), guardian, nil)
	d.must(err)
	return d.background(func(ctx context.Context) {
		for next := uint64(0); service.Sleep(ctx, 100*time.Millisecond); {
			nonce, nonceErr := node.NonceAt(ctx, d.net.Accounts[network.AdminKey], nil)
			history, err := node.CallContract(ctx, ethereum.CallMsg{To: &executor, Data: bridge.Executor.PackHistory()}, nil)
			if nonceErr != nil || err != nil || nonce < next {
				continue
			}
			commands := commands
			if acted, _ := node.NonceAt(ctx, guardian, nil); rounds.Load() > 0 && !mayExecute.Load() && acted <= idle {
				commands = commands[len(attacks):]
			}
			for next = nonce; err == nil && next < nonce+uint64(len(commands)); {
				data := bridge.Executor.PackRun(common.BigToHash(new(big.Int).SetUint64(next)), [32]byte(history), big.NewInt(1<<40), commands[next-nonce])
				tx := types.MustSignNewTx(key, signer, &types.DynamicFeeTx{
					Nonce: next, To: &executor, Data: data, Gas: 250_000 + 150_000*uint64(len(commands[next-nonce])), GasFeeCap: price, GasTipCap: common.Big1,
				})
				if err = node.SendTransaction(ctx, tx); err == nil {
					next++
				}
			}
			rounds.Add(1)
		}
	})
}

func TestDrillOfARogueGuardian(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	heir := w.net.Accounts[network.WalletKey(1)].Hex()
	executors := w.newExecutor(network.WalletKey(1))
	w.admin("Not executed yet", "set-guardian", heir, executors, "--send")
	w.admin("brindle: done", "cancel-all", "--send", "--keystore", w.net.Keystore(network.GuardianKey))
	w.admin("not scheduled", "set-guardian", heir, executors)

	until := inAnHour()
	w.admin("brindle: done", append([]string{"replace", "guardian", heir, until, executors, "--send"}, w.endorse("replace", "guardian", heir, until, executors)...)...)
	w.adminFails("that takes the key of", "withdraw", "guardian", "--send", "--keystore", w.net.Keystore(network.GuardianKey))
	w.admin("brindle: done", "accept", "guardian", heir, "--send", "--wait", "--keystore", w.net.Keystore(network.WalletKey(1)))
	w.admin("Nothing to do", "set-guardian", heir)
}
