// Package demo takes a visitor through the kinds of transfer, on a running network.
// It runs the real trestle program and shows each command, so that what one sees is what one can type.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/wallet"
	"trestle.example/trestle/protocol"
)

// Wallets is how many the tour needs: the visitor's, a friend's, and one that Brindle comes to refuse.
const Wallets = 3

// appPorts returns where the web app may be served, by preference. A network that was given a range keeps to it, and leaves its first port free.
func appPorts(plan *network.Plan) []int {
	if plan.BasePort != 0 {
		return []int{plan.BasePort}
	}
	return []int{8420, 0}
}

// exitUnpaid is how trestle --wait says that a transfer ended without paying its recipient.
const exitUnpaid = 3

// Tour shows one network.
type Tour struct {
	Plan    *network.Plan
	Trestle string // the program's path
	Out     io.Writer
}

// Run follows one transfer of each kind to its end, and then says what to try next.
func (t Tour) Run(ctx context.Context) error {
	if err := t.writeEnv(); err != nil {
		return fmt.Errorf("write the variables for the manuals' examples: %w", err)
	}
	app, err := wallet.Serve(ctx, t.Plan, network.WalletKey(1), appPorts(t.Plan)...)
	if err != nil {
		return fmt.Errorf("serve the test wallet: %w", err)
	}
	t.heading("The web app is at " + app + ", with a funded test wallet. What follows shows there too.")

	second := t.Plan.Scenario.RouteNames()[1]
	for _, step := range []struct{ heading, command string }{
		{"1 of 5. A fast deposit: dollars are locked on Ashgrove, and a filler pays their recipient on Brindle at once, for a small fee.",
			"deposit 100 --fast --spendable"},
		{"2 of 5. An ordinary deposit has no fee. It waits for its confirmations, and as many backed tokens are then minted.",
			"deposit 250 --wait"},
		{"3 of 5. An onward transfer: backed tokens go from Brindle, through Ashgrove, to a second destination.",
			"burn 120 --to " + second + " --wait"},
		{"4 of 5. A redemption: backed tokens are destroyed there, and that route's Escrow releases dollars to a friend.",
			"burn 99.50 --route " + second + " --to " + t.Plan.Accounts[network.WalletKey(2)].String() + " --wait"},
	} {
		t.heading(step.heading)
		if err := t.run(ctx, strings.Fields(step.command)...); err != nil {
			return err
		}
	}

	t.heading("5 of 5. A stuck deposit: Brindle refuses its recipient, and the sender calls the Vault without checking.\n" +
		"It cannot be minted. Instead of blocking those behind it, it is skipped and refunded.")
	if err := t.showRefund(ctx); err != nil {
		return fmt.Errorf("show a refund: %w", err)
	}
	if err := t.run(ctx, "balance"); err != nil {
		return err
	}
	t.suggest(app)
	return nil
}

func (t Tour) showRefund(ctx context.Context) error {
	// trestle deposit would see the refusal and send nothing, so this calls the contracts directly.
	recipient, amount, ashgrove := t.Plan.Accounts[network.WalletKey(3)], big.NewInt(int64(40*protocol.Unit)), genesis.Deployment.Ashgrove
	setRefused := func(refused bool) error {
		call := bindings.NewBackedToken().PackSetRefused(recipient, refused)
		return t.Plan.Command(ctx, network.AdminKey, protocol.Brindle, genesis.Deployment.Brindle.Custodian, call)
	}
	if err := setRefused(true); err != nil {
		return err
	}
	approve := bindings.NewDollarToken().PackApprove(ashgrove.Bridge, amount)
	if err := t.Plan.Transact(ctx, network.WalletKey(1), protocol.Ashgrove, ashgrove.Token, approve); err != nil {
		return err
	}
	deposit := bindings.NewVault().PackDeposit(bindings.IVaultDeposit{Recipient: recipient, Amount: amount})
	tx, err := t.Plan.SendCall(ctx, network.WalletKey(1), protocol.Ashgrove, ashgrove.Bridge, deposit)
	if err != nil {
		return err
	}
	err = t.run(ctx, "status", tx.String(), "--wait")
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == exitUnpaid {
		return setRefused(false)
	}
	return cmp.Or(err, errors.New("the deposit was minted"))
}

func (t Tour) heading(text string) { fmt.Fprintf(t.Out, "\n%s\n", text) }

func (t Tour) run(ctx context.Context, args ...string) error {
	fmt.Fprintf(t.Out, "\n$ trestle %s\n", strings.Join(args, " "))
	command := exec.CommandContext(ctx, t.Trestle, append(args, "--config", t.Plan.ClientFile())...)
	command.Stdout, command.Stderr = t.Out, t.Out
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C reaches it through ctx, and so is no failure.
	if err := command.Run(); err != nil {
		return fmt.Errorf("trestle %s: %w", args[0], err)
	}
	return nil
}

func (t Tour) suggest(app string) {
	names := []string{"APP", app, "PROGRAM", nearby(t.Trestle), "ENV", nearby(t.envFile()), "MANIFEST", nearby(t.Plan.ManifestFile())}
	gateway, sponsor := "", ""
	if t.Plan.Scenario.HasGateway() {
		sponsor = ", with your own gas or with the gateway's"
		gateway = "Or pay through the company's gateway, from its float. Run it again to see the same payment, further along:\n\n  " + t.Plan.CurlExample() + "\n\n"
	}
	t.heading(strings.NewReplacer(append(names, "GATEWAY\n", gateway, "SPONSOR", sponsor)...).Replace(`The network is still running. Send and follow a transfer in a browserSPONSOR:

  APP

Or in another terminal, from this folder, try:

  . ENV    # sets the variables that the manuals use
  PROGRAM deposit 12.50 --ref invoice-1 --wait    # run it twice: it pays once
  PROGRAM deposit 30000 --quote                   # a larger amount waits for more confirmations
  PROGRAM burn 5 --wait --json
  PROGRAM status deposits/0/3
  PROGRAM audit                                   # proves each route's backing from the ledgers
  PROGRAM balance

GATEWAY
MANIFEST has the ID of every process. Kill two signers, and transfers still arrive.
Kill the coordinators, and finish a transfer yourself with: PROGRAM relay TX
Ctrl-C here stops everything.`))
}

// nearby shortens a path that lies under the working directory.
func nearby(path string) string {
	here, _ := os.Getwd()
	if relative, err := filepath.Rel(here, path); err == nil && filepath.IsLocal(relative) && filepath.Dir(relative) != "." {
		return relative
	}
	return path
}
