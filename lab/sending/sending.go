// Package sending measures how much one account can send through the Go client and through the SDK, with no gateway.
package sending

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/meter"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// patience is when a trial's calls give up.
const patience = 10 * time.Minute

// Options adjust a run.
type Options struct {
	Dir      string // for the network, whose data is erased afterwards
	Programs network.Programs
	Clients  []string      // "go" and "sdk"
	Duration time.Duration // of the traffic in batches; zero leaves it out
	Calls    int           // single payments at once, in each direction
	Progress func(line string)
}

// Run starts a network with Ethereum's block time and limits on Ashgrove, and prints a table. It returns an error if any
// call failed, or any recipient did not get exactly what was sent.
func Run(ctx context.Context, out io.Writer, options Options) error {
	blocks := scenario.Default()
	blocks.Name, blocks.Duration.Duration = "sending", time.Second
	blocks.Ashgrove.Confirmations, blocks.Ashgrove.ReorgDepth = []uint64{2, 3, 4}, []int{1, 1} // so that the money arrives soon
	for _, ledger := range []*scenario.ChainSettings{&blocks.Ashgrove, &blocks.Brindle} {
		ledger.GasLimit, ledger.MaxTxGas = 60_000_000, 1<<24
	}
	if err := network.Erase(options.Dir); err != nil {
		return err
	}
	shape := network.Shape{Validators: 1, Signers: 5, Coordinators: 1}
	plan, err := network.Create(options.Dir, network.Options{Scenario: blocks, Shape: shape, Wallets: len(options.Clients)})
	if err != nil {
		return err
	}
	running, err := plan.Start(ctx, network.StartOptions{Programs: options.Programs, Progress: options.Progress})
	if err != nil {
		return err
	}
	defer func() { running.Close(); _ = plan.EraseData() }()

	fmt.Fprint(out, "| Client | Traffic | Direction | Payments | Failed calls | To a block: median, worst | Node requests |\n")
	fmt.Fprint(out, "| --- | --- | --- | --- | --- | --- | --- |\n")
	for i, name := range options.Clients {
		err = errors.Join(err, measure(ctx, out, account{running, i + 1}, name, options))
	}
	return err
}

// measure plays each trial through one client. The account begins with no allowance, as a new user's does.
func measure(ctx context.Context, out io.Writer, from account, name string, options Options) error {
	send, isKnown := senders[name]
	if !isKnown {
		return fmt.Errorf("there is no client %q: choose go or sdk", name)
	}
	bridge, key, err := from.open(nil)
	if err != nil {
		return err
	}
	defer bridge.Close()
	nodes, err := meter.Open(from.Plan)
	if err != nil {
		return err
	}
	defer nodes.Close()

	trials := []trial{
		inBatches("batches", options.Duration, false), allAtOnce(options.Calls), inBatches("batches, with an allowance", options.Duration, true),
	}
	if trials[0].calls == nil {
		trials = trials[1:2]
	}
	options.Progress(name + ": depositing what the burns will spend")
	if err := fund(ctx, bridge, key, trials); err != nil {
		return err
	}
	var failures error
	for _, t := range trials {
		options.Progress(name + ": " + t.name)
		if vault := genesis.Deployment.Ashgrove; t.isApproved {
			approval := bindings.NewDollarToken().PackApprove(vault.Bridge, math.MaxBig256)
			if err := from.Transact(ctx, network.WalletKey(from.wallet), protocol.Ashgrove, vault.Token, approval); err != nil {
				return err
			}
		}
		nodes.Reset()
		results, err := send(ctx, from, nodes, t.calls)
		if err != nil {
			return err
		}
		if err = write(out, name, t, results, nodes.Calls()); err == nil {
			err = awaitArrival(ctx, bridge, t)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// write prints a row for each direction, and returns an example of each row's failures.
func write(out io.Writer, name string, t trial, results []result, requests int64) (err error) {
	for _, direction := range protocol.Directions {
		var seconds []float64
		var failures []string
		count := 0
		for i, c := range t.calls {
			if c.Orders[0].Direction != direction {
				continue
			}
			if seconds, count = append(seconds, results[i].Seconds), count+len(c.Orders); results[i].Error != "" {
				failures = append(failures, results[i].Error)
			}
		}
		slices.Sort(seconds)
		fmt.Fprintf(out, "| %s | %s | %s | %d | %d | %.1f s, %.1f s | %d for both |\n",
			name, t.name, direction, count, len(failures), seconds[len(seconds)/2], slices.Max(seconds), requests)
		if len(failures) > 0 {
			err = errors.Join(err, fmt.Errorf("%s, %s: %d calls failed, such as: %.400s", name, t.name, len(failures), failures[0]))
		}
	}
	return err
}

// fund gives the account enough backed tokens for the trials' burns.
func fund(ctx context.Context, bridge *client.Client, key client.Key, trials []trial) error {
	const part = 1_000 * protocol.Unit // the most that the fastest lane takes
	var needed protocol.Amount
	for _, t := range trials {
		for _, amount := range t.owed(protocol.Payouts) {
			needed += amount
		}
	}
	var orders []client.Order
	for number := range uint64(needed/part + 1) {
		orders = append(orders, client.NumberedDeposit(key.Address(), part, "funds", number))
	}
	if _, err := bridge.SendBatch(ctx, key, orders); err != nil {
		return err
	}
	return awaitBalance(ctx, bridge, key.Address(), func(b client.Balance) bool { return b.Brindle.Tokens >= needed })
}
