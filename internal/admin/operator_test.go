package admin_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
)

// operator types commands at a running network.
type operator struct {
	*network.Network
	t *testing.T
}

func (o operator) url(ledger scenario.Chain) string { return o.Validators(ledger)[0].URL() }

func (o operator) run(program string, args ...string) (stdout, all string, err error) {
	ctx, cancel := context.WithTimeout(o.t.Context(), networktest.Patience)
	defer cancel()
	var out, errOut bytes.Buffer
	command := exec.CommandContext(ctx, program, args...)
	command.Stdout, command.Stderr = &out, &errOut
	err = command.Run()
	all = out.String() + errOut.String()
	o.t.Logf("$ %s %s\n%.2500s", filepath.Base(program), strings.Join(args[:min(2, len(args))], " "), all)
	return out.String(), all, err
}

func (o operator) trestle(args ...string) (stdout, all string, err error) {
	args = append(args, "--ashgrove", o.url(scenario.Ashgrove), "--brindle", o.url(scenario.Brindle))
	if !slices.Contains(args, "--vault") {
		args = append(args, "--deployment", o.DeploymentFile())
	}
	return o.run(networktest.Programs(o.t).Trestle, args...)
}

// admin runs `trestle admin`, and requires that it succeeds and says something. --send signs with the admin's key.
func (o operator) admin(says string, args ...string) string {
	o.t.Helper()
	return o.expect(true, says, args)
}

// refused is admin for a command that must fail.
func (o operator) refused(says string, args ...string) string {
	o.t.Helper()
	return o.expect(false, says, args)
}

func (o operator) expect(succeeds bool, says string, args []string) string {
	o.t.Helper()
	if !slices.Contains(args, "--keystore") {
		args = append(args, "--keystore", o.Keystore(network.AdminKey))
	}
	_, all, err := o.trestle(slices.Concat([]string{"admin"}, args, []string{"--password-file", o.PasswordFile()})...)
	if (err == nil) != succeeds || !strings.Contains(all, says) {
		o.t.Fatalf("trestle admin %s: want success %t and %q, got %v:\n%s", args[0], succeeds, says, err, all)
	}
	return all
}

// audit runs `trestle audit` as a stranger would, with nothing but URLs and addresses.
func (o operator) audit(args ...string) (report audit.Report) {
	o.t.Helper()
	where := []string{"audit", "--json", "--vault", genesis.Deployment.Ashgrove.Bridge.Hex(), "--minter", genesis.Deployment.Brindle.Bridge.Hex()}
	stdout, all, err := o.trestle(append(where, args...)...)
	if json.Unmarshal([]byte(stdout), &report) != nil || report.Sound != (err == nil) {
		o.t.Fatalf("the audit's exit (%v) and its report disagree:\n%.2500s", err, all)
	}
	return report
}

// cast sends a transaction with a tool that knows nothing of the bridge.
func (o operator) cast(key string, on scenario.Chain, args ...string) {
	o.t.Helper()
	args = slices.Concat([]string{"send"}, args, []string{"--json", "--rpc-url", o.url(on), "--keystore", o.Keystore(key), "--password-file", o.PasswordFile()})
	if stdout, all, err := o.run(filepath.Join(networktest.Root(o.t), "scripts", "cast"), args...); err != nil || !strings.Contains(stdout, `"status":"0x1"`) {
		o.t.Fatalf("cast: %v\n%s", err, all)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
