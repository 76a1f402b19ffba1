package admin_test

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
)

const somebody = "0x00000000000000000000000000000000000000aa"

// ledgersOnly has no bridge service at all.
func ledgersOnly(t *testing.T) operator {
	t.Parallel()
	return operator{networktest.Start(t, network.Options{Shape: network.Shape{Validators: 1}}), t}
}

func TestCapsFallAtOnceAndRiseWithNotice(t *testing.T) {
	o := ledgersOnly(t)
	change := []string{"caps", "--daily", "1000000", "--burst", "50000000", "--only", "brindle"}
	o.refused("too low", "caps", "--daily", "250000")
	o.admin("Nothing was sent", change...)
	o.admin("daily cap  2000000000,", "status", "--only", "brindle")

	o.admin("Not executed yet", append(change, "--send")...)
	status := o.admin("setCaps dailyCap=1000000 burstCap=50000000", "status")
	if !strings.Contains(status, "daily cap  1000000,") || strings.Contains(status, "burst cap  50000000") {
		t.Error("only the lowering should have happened")
	}

	id := regexp.MustCompile(`notice +(0x\w{64})`).FindStringSubmatch(status)[1]
	o.admin("brindle: done", "cancel", id, "--send")
	o.admin("not scheduled", change...)
	o.admin("Waiting for the timelock", append(change, "--send", "--wait")...)
	o.admin("burst cap  50000000,", "status")
	o.admin("Nothing to do", append(change, "--send")...)
}

func TestRolesAndRefusals(t *testing.T) {
	o := ledgersOnly(t)
	stranger := []string{"--send", "--keystore", o.Keystore(network.AttackerKey)}
	o.refused("NotMonitor", append([]string{"pause"}, stranger...)...)
	o.admin("done", "add-monitor", o.Accounts[network.AttackerKey].Hex(), "--send")
	o.admin("done", append([]string{"pause"}, stranger...)...)
	o.refused("NotAdmin", append([]string{"resume"}, stranger...)...)
	o.admin("sound", "resume", "--send")
	o.admin("done", "remove-monitor", o.Accounts[network.AttackerKey].Hex(), "--send")

	o.refused("is not a signer", "rotate", "--remove", somebody, "--add", o.Accounts[network.AttackerKey].Hex())
	o.refused("must be a majority", "rotate", "--add", somebody)
	o.refused("checksum", "refuse", "0x00000000000000000000000000000000000000Aa")
	o.refused("pause` first", "repair")

	o.admin("done", "refuse", somebody, "--send")
	o.admin("Nothing to do", "refuse", somebody)
	o.admin("done", "allow", somebody, "--send")

	o.admin("Not executed yet", "hand-over", somebody, "--send")
	o.admin("done", "terms", "--minimum", "2.5", "--fee-wei", "7", "--send", "--wait")
	o.admin("at least 2.5 a transfer, for a fee of 7 wei", "status")
	o.admin("done", "hand-over", somebody, "--send", "--wait")
	o.refused("NotAdmin", "refuse", somebody, "--send")
}

// The printed transactions are sent by another program, as a multisig would.
func TestCalldataForAMultisig(t *testing.T) {
	o := ledgersOnly(t)
	change := []string{"rotate", "--remove", o.Accounts["signer-1"].Hex(), "--add", somebody, "--only", "ashgrove"}
	printed := regexp.MustCompile(`to +(\w+)\n +data +(\w+)`).FindAllStringSubmatch(o.admin("Send now", append(change, "--calldata")...), -1)
	if len(printed) != 2 || printed[0][1] != genesis.Deployment.Ashgrove.Bridge.Hex() {
		t.Fatalf("want a notice and a call for the Vault, got %v", printed)
	}
	o.cast(network.AdminKey, scenario.Ashgrove, printed[0][1], printed[0][2])
	networktest.Eventually(t, func() error {
		if status := o.admin("setSigners", "status"); !strings.Contains(status, "and ready") {
			return errors.New(status)
		}
		return nil
	})
	o.cast(network.AdminKey, scenario.Ashgrove, printed[1][1], printed[1][2])
	o.admin("Nothing to do", change...)
}

func TestPauseDoesNotWaitForALedgerThatIsDown(t *testing.T) {
	o := ledgersOnly(t)
	o.Process(o.Validators(scenario.Ashgrove)[0].Name).Kill()
	o.refused("brindle: done", "pause", "--send")
	o.admin("brindle: paused", "status", "--only", "brindle")
}
