package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// user runs the real program against a real network.
type user struct {
	*testing.T
	net *network.Network
}

func newUser(t *testing.T, options network.Options) user {
	t.Parallel()
	return user{t, networktest.Start(t, options)}
}

// invocation is one run of trestle.
type invocation struct {
	*exec.Cmd
	out, aside bytes.Buffer
}

func (u user) start(args ...string) *invocation {
	u.Helper()
	program := networktest.Programs(u).Trestle
	ctx, cancel := context.WithTimeout(u.Context(), networktest.Patience)
	u.Cleanup(cancel)
	i := &invocation{Cmd: exec.CommandContext(ctx, program, args...)}
	i.Env = append(os.Environ(), clientFileVariable+"="+u.net.ClientFile())
	i.Stdout, i.Stderr = &i.out, &i.aside
	if err := i.Start(); err != nil {
		u.Fatal(err)
	}
	return i
}

// finish checks a run's exit code and that it said all of the phrases, and returns its stdout.
func (u user) finish(i *invocation, code int, phrases ...string) []byte {
	u.Helper()
	_ = i.Wait()
	said := i.aside.String() + i.out.String()
	if i.ProcessState.ExitCode() != code {
		u.Fatalf("%v: want exit code %d, got %s:\n%s", i.Args[1:], code, i.ProcessState, said)
	}
	for _, phrase := range phrases {
		if !strings.Contains(said, phrase) {
			u.Fatalf("%v does not say %q:\n%s", i.Args[1:], phrase, said)
		}
	}
	return i.out.Bytes()
}

func decoded[T any](u user, args ...string) (value T) {
	u.Helper()
	if err := json.Unmarshal(u.finish(u.start(append(args, "--json")...), 0), &value); err != nil {
		u.Fatal(err)
	}
	return value
}

func (u user) hasMoved(dollars protocol.Amount) {
	u.Helper()
	balance := decoded[client.Balance](u, "balance")
	if balance.Ashgrove.Tokens != genesis.WalletDollars*protocol.Unit-dollars || balance.Brindle.Tokens != dollars {
		u.Fatalf("want %s on Brindle and the rest on Ashgrove, got %+v", dollars, balance)
	}
}

func (u user) halt(chain scenario.Chain, halted bool) {
	u.Helper()
	if _, err := u.net.Ledger(chain).Halt(u.Context(), halted); err != nil {
		u.Fatal(err)
	}
}

func TestThereAndBack(t *testing.T) {
	u := newUser(t, network.Options{})
	u.finish(u.start("deposit", "1000.000001", "--quote"), 0, "Lane 1", "3 confirmations")
	u.finish(u.start("deposit", "1000.000001", "--wait"), 0, "with --ref", "1000.000001 was minted", "deposits/1/1", "signatures 3 of 3")
	burn := decoded[payment](u, "burn", "0001000.0", "--final", "--ref", "back")
	if burn.Stage != client.Released || !burn.Final() || burn.Reference != "back" {
		t.Fatalf("got %+v", burn)
	}
	for _, name := range []string{burn.ID.String(), burn.Source.Hash.String()} {
		if got := decoded[[]client.Transfer](u, "status", name); len(got) != 1 || *got[0].Destination != *burn.Destination {
			t.Fatalf("%s is %+v", name, got)
		}
	}

	u.finish(u.start("deposit", "1.0000001"), 2, "nothing was sent", "6 decimal places")
	u.finish(u.start("deposit", "1e3"), 2, "not an amount")
	u.finish(u.start("deposit", "250001"), 2, "largest transfer")
	u.finish(u.start("deposit", "1", "--to", "0x1234"), 2, "not an address")
	u.finish(u.start("deposit", "1", "--to", "0xAbcdefabcdefabcdefabcdefabcdefabcdefabcd"), 2, "checksum")
	u.finish(u.start("burn", "1"), 2, "has 0.000001 on Brindle")
	u.finish(u.start("status", "0x12"), 1, "neither a transaction")
	u.finish(u.start("status", "deposits/0/9"), 1, "no such transfer")
	u.finish(u.start("balance", "--config", "nowhere.toml"), 1, clientFileVariable)
	u.hasMoved(1)
}

func TestRelayWithBothCoordinatorsDead(t *testing.T) {
	u := newUser(t, network.Options{Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 2}})
	for _, coordinator := range u.net.WithRole(network.Coordinator) {
		u.net.Process(coordinator.Name).Kill()
	}
	deposit := decoded[payment](u, "deposit", "50")
	u.finish(u.start("status", deposit.Source.Hash.String(), "--wait", "--timeout", "3s"), 1, "does not stop the transfer")
	u.finish(u.start("relay", deposit.Source.Hash.String()), 0, "3 of 3 signatures", "50 was minted")
	burn := decoded[payment](u, "burn", "20")
	u.finish(u.start("relay", burn.ID.String()), 0, "20 was paid")
	u.hasMoved(30 * protocol.Unit)
}

// The first run dies with its transaction in the pool, where the second cannot know that it is its own.
func TestAKilledPaymentIsRetriedAndPaidOnce(t *testing.T) {
	u := newUser(t, network.Options{})
	for _, step := range []struct {
		source scenario.Chain
		args   []string
		moved  protocol.Amount
	}{
		{scenario.Ashgrove, []string{"deposit", "100", "--ref", "invoice", "--final"}, 100 * protocol.Unit},
		{scenario.Brindle, []string{"burn", "30", "--ref", "invoice", "--final"}, 70 * protocol.Unit},
	} {
		u.halt(step.source, true)
		killed := u.start(step.args...)
		networktest.AwaitPooled(t, u.net, step.source, 1)
		if err := killed.Process.Kill(); err != nil {
			t.Fatal(err)
		}
		u.finish(killed, -1)
		retry := u.start(step.args...)
		networktest.AwaitPooled(t, u.net, step.source, 2)
		u.halt(step.source, false)

		u.finish(retry, 0, "paid already")
		u.finish(u.start(step.args...), 0, "paid already")
		u.hasMoved(step.moved)
	}
}
