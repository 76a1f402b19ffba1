//go:build anvil

package anvil

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// takeover is a world that the programs of version 1 set up, and that this version takes over by docs/runbooks/takeover.md.
type takeover struct {
	*world
	oldDir, newProgram string
	old                protocol.Deployment
	hook               *receiver

	// These are what version 1 leaves behind.
	debtTx       common.Hash
	unsentOrder  string
	oldStatus    string
	oldBalances  map[string]protocol.Amount
	oldRecords   map[string]string
	endorsements []string
}

func TestATakeoverFromVersion1(t *testing.T) {
	oldDir := filepath.Join(networktest.Root(t), ".tools", "version1")
	if _, err := os.Stat(filepath.Join(oldDir, "trestle")); err != nil {
		t.Skip("version 1 is not built: run `make version1` in a clone that has commit 9d57691, which a shallow clone or a tarball lacks")
	}
	for name, hasSafe := range map[string]bool{"by a key": false, "by a Safe with USDC": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hook := newReceiver(t)
			w := &takeover{world: newWorld(t, startAnvil), oldDir: oldDir, newProgram: released(t, "trestle-*64"), hook: hook}
			w.perform([]act{
				{"version 1 is deployed", func() { w.startVersion1(hasSafe) }},
				{"version 1 is used", w.useVersion1},
				{"1: deploy", w.deployTheNewBridge},
				{"2: schedule", w.schedule},
				{"3: monitors", w.upgradeTheMonitor},
				{"4: close and drain", w.closeAndDrain},
				{"5: endorse", w.endorse},
				{"6: the other services", w.upgradeTheOtherServices},
				{"7: hand over", w.handOver},
				{"8: roles", w.giveRolesToExecutors},
				{"9: clean up", w.cleanUp},
				{"all has carried over", w.checkCarriedOver},
				{"old references pay nothing", w.retryOldReferences},
				{"new transfers", w.useTheNewBridge},
				{"the API and the webhook", w.checkEvents},
				{"nothing was paused", w.checkCalm},
			})
		})
	}
}

// oldAs and newAs return a party that runs the program of that version, with its present configuration.
func (w *takeover) oldAs(name string) *party {
	p := *w.parties[name]
	p.program = filepath.Join(w.oldDir, "trestle")
	return &p
}

// newAs also puts the new deployment file in place of the old, in a copy of the party's folder.
func (w *takeover) newAs(name string) *party {
	p := *w.parties[name]
	p.name, p.program = name+"-new", w.newProgram
	for _, file := range []string{"config.toml", "key.json", "password"} {
		p.write(file, w.read(w.parties[name].path(file)))
	}
	p.write("deployment.toml", w.read(w.takeoverFile()))
	return &p
}

func (w *takeover) takeoverFile() string { return filepath.Join(w.dir, "takeover.toml") }

// newKey makes a funded party like another one, with a key and an ops port of its own.
func (w *takeover) newKey(name, like string) *party {
	p := *w.parties[like]
	p.name, p.ops, w.parties[name] = name, w.newAddress(), &p
	p.write("config.toml", p.keyTable)
	p.account = common.HexToAddress(strings.TrimSpace(p.expect(0, "0x", "keys", "new")))
	w.fund(name)
	return &p
}

// rule runs an admin command, with the admin's key or through the Safe.
func (w *takeover) rule(admin *party, args ...string) string {
	w.t.Helper()
	return w.ruleUpTo("*.json", admin, args...)
}

// propose only schedules a timelocked command.
func (w *takeover) propose(args ...string) string {
	w.t.Helper()
	return w.ruleUpTo("*e.json", w.newAs("admin"), args...) // The other files end in "after-timelock".
}

func (w *takeover) ruleUpTo(safeFiles string, admin *party, args ...string) string {
	w.t.Helper()
	if w.contracts == nil {
		return admin.expect(0, "done in block", slices.Concat([]string{"admin"}, args, []string{"--send"})...)
	}
	dir := filepath.Join(w.t.TempDir(), "batches")
	output := admin.expect(0, "Transaction Builder", slices.Concat([]string{"admin"}, args, []string{"--safe-dir", dir})...)
	for _, file := range must.Get(filepath.Glob(filepath.Join(dir, safeFiles))) {
		w.executeBatch(admin.account, file)
	}
	return output
}

func (w *takeover) deployTheNewBridge() {
	w.oldAs("admin").expect(0, "Sound", "audit")
	deployer := w.newKey("deployer-2", "deployer")
	deployer.program = w.newProgram
	inherited := regexp.MustCompile(`(?m)^(signers|monitors|timelock|dollar|token_name|token_symbol|admin|guardian) = .*\n`)
	plan := fmt.Sprintf("predecessor = %q\n%s", w.parties["deployer"].path("deployment.toml"), inherited.ReplaceAllString(w.quickPlan(), ""))
	deployer.write("config.toml", strings.ReplaceAll(plan, "[0, 0, 1000]", "[0, 0, 2000]"))
	deployer.expect(0, "says where the bridge is", "deploy", "--out", w.takeoverFile(), "--send")
	deployer.expect(0, "already", "deploy", "--out", w.takeoverFile(), "--send")
}

func (w *takeover) schedule() {
	settings := w.propose("takeover", "close")
	if !regexp.MustCompile(`(?s)the new Vault.*\[0 0 2000\].*the old Vault.*\[0 0 1000\].*the new Minter.*` + w.parties["coordinator"].account.Hex()).MatchString(settings) {
		w.t.Errorf("the settings are not compared:\n%s", settings)
	}
	for _, id := range regexp.MustCompile(`timelocked as (0x\w+)`).FindAllStringSubmatch(w.newAs("guardian").expect(0, "timelocked as", "admin", "takeover", "close"), -1) {
		w.oldAs("guardian").expect(0, id[1], "admin", "status")
	}
	w.newAs("guardian").expect(1, "is not closed", "admin", "takeover", "drained")

	for _, role := range []string{"guardian", "admin"} {
		output := w.newAs("sponsor").expect(0, "--executor", "admin", "new-executor", w.parties[role].account.Hex(), "--send")
		w.propose(append(w.giving(role), strings.Fields(output[strings.Index(output, "--executor"):])...)...)
	}
}

func (w *takeover) giving(role string) []string {
	return []string{map[string]string{"guardian": "set-guardian", "admin": "nominate-admin"}[role], w.parties[role].account.Hex()}
}

// upgrade replaces the program and the deployment file of each service, and nothing else.
func (w *takeover) upgrade(names ...string) {
	for _, name := range names {
		p, process := w.parties[name], w.processes.Process(name)
		p.write("deployment.toml", w.read(w.takeoverFile()))
		p.program, process.Command[0] = w.newProgram, w.newProgram
		p.expect(0, "", "doctor", p.command)
		w.must(process.Restart())
	}
	for _, name := range names {
		w.eventually(func() error {
			_, err := w.get(w.parties[name].ops, "/readyz")
			return err
		})
	}
}

func (w *takeover) upgradeTheMonitor() {
	temporary := w.newKey("temporary-monitor", "monitor")
	temporary.write("deployment.toml", w.read(w.parties["deployer"].path("deployment.toml")))
	temporary.write("config.toml", temporary.config())
	w.rule(w.oldAs("admin"), "add-monitor", temporary.account.Hex())
	w.launch(temporary.name)
	w.upgrade("monitor")
}

// closeAndDrain has transfers under way as the old bridge closes. The webhook's receiver is down from here on, so version 1 cannot tell it of them.
func (w *takeover) closeAndDrain() {
	w.hook.await(w.t, "final", oldTransfers-2)
	w.hook.setDown(true)
	alice, admin, thaw := w.oldAs("alice"), w.newAs("admin"), w.processes.Process("coordinator").Freeze()
	alice.expect(0, "", "deposit", "1", "--to", bob.Hex(), "--ref", "last")
	alice.expect(0, "", "burn", "1", "--to", bob.Hex(), "--ref", "last")
	w.rule(admin, "takeover", "close", "--wait")
	alice.expect(2, "closed", "deposit", "1", "--to", bob.Hex(), "--ref", "too late")
	admin.expect(1, "yet to be delivered", "admin", "takeover", "drained")
	w.must(thaw())
	admin.expect(0, "can deliver nothing more", "admin", "takeover", "drained", "--wait")
	w.oldStatus, w.oldBalances = w.oldAs("admin").expect(0, "closed", "admin", "status"), w.balances(w.old.Ashgrove.Bridge)
}

func (w *takeover) endorse() {
	// Every operator has the same nodes here, so one audit serves them all.
	admin := w.oldAs("admin")
	admin.write("audit.json", admin.expect(0, `"sound": true`, "audit", "--json"))
	for _, name := range signers[:3] {
		signer := *w.parties[name]
		signer.program = w.newProgram
		signer.expect(1, "must be audited first", "endorse", "takeover", w.takeoverFile(), "--sign")
		signer.write("endorsement.txt", signer.expect(0, "endorses", "endorse", "takeover", w.takeoverFile(), "--audit", admin.path("audit.json"), "--sign"))
		w.endorsements = append(w.endorsements, signer.path("endorsement.txt"))
	}
}

func (w *takeover) upgradeTheOtherServices() {
	w.oldRecords = map[string]string{}
	for _, path := range must.Get(filepath.Glob(filepath.Join(w.dir, "signer-?", "data", "*-epoch-*"))) {
		w.oldRecords[path] = w.read(path)
	}
	w.upgrade(signers[:3]...)
	w.upgrade("coordinator", "api")
	w.hook.setDown(false)
	w.newAs("alice").expect(2, "", "deposit", "1", "--to", bob.Hex(), "--ref", "too late")
}

func (w *takeover) handOver() {
	admin, command := w.newAs("admin"), []string{"takeover", "hand-over", "--audit", w.parties["admin"].path("audit.json")}
	admin.expect(1, "3 signers must endorse", slices.Concat([]string{"admin"}, command, w.endorsements[:2])...)
	command = append(command, w.endorsements...)
	if w.contracts == nil { // This world also has the old Minter paused half-way.
		w.rule(admin, append(command, "--only", "ashgrove")...)
		w.rule(w.oldAs("admin"), "pause", "--only", "brindle")
		admin.expect(1, "a paused end cannot hand over", append([]string{"admin"}, command...)...)
		w.rule(w.oldAs("admin"), "resume", "--only", "brindle", "--force")
	}
	w.rule(admin, append(command, "--wait")...)
	deployment := must.Get(configfile.LoadDeployment(w.takeoverFile()))
	w.ashgrove.End, w.brindle.End = deployment.Ashgrove, deployment.Brindle
}

func (w *takeover) giveRolesToExecutors() {
	admin := w.newAs("admin")
	w.rule(admin, w.giving("guardian")...)
	w.rule(admin, w.giving("admin")...)
	w.rule(admin, "accept", "admin", admin.account.Hex(), "--wait")
}

func (w *takeover) cleanUp() {
	w.newAs("sponsor").expect(0, "Nothing to do", "admin", "takeover", "hand-over", "--send", "--wait")
	w.oldAs("sponsor").expect(0, "done in block", "admin", "collect-fees", "--send")
	w.newAs("admin").expect(0, "Sound", "audit")
	for _, l := range []*ledger{w.ashgrove, w.brindle} {
		w.awaitMetric("temporary-monitor", fmt.Sprintf(`trestle_monitor_phase{ledger=%q} 3`, l.name))
		w.awaitMetric("temporary-monitor", fmt.Sprintf(`trestle_monitor_alert{alert="incident",ledger=%q} 0`, l.name))
	}
	w.processes.Process("temporary-monitor").Kill()
	w.rule(w.newAs("admin"), "remove-monitor", w.parties["temporary-monitor"].account.Hex())
}
