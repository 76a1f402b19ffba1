// Package answers times the questions that users ask of a healthy bridge, through each interface, and counts the requests
// that the answers take.
package answers

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const (
	// maxPause spreads a question's turns over the 12 s between two of Ashgrove's blocks.
	maxPause = 100 * time.Millisecond
	// patience is when a question counts as unanswered.
	patience = 30 * time.Second
)

// Options adjust a run.
type Options struct {
	Dir      string // for the network, whose data is erased afterwards
	Programs network.Programs
	Rounds   int // how often each question is asked in each setting
	Progress func(line string)
}

// setting is the state of the network during one table.
type setting struct {
	name                     string
	roundTrip                time.Duration
	freezesSigner, hangsNode bool
}

var settings = []setting{
	{name: "Near nodes"},
	{name: "Nodes 100 ms away", roundTrip: 100 * time.Millisecond},
	{name: "One signer of five frozen", freezesSigner: true},
	{name: "One node of three hanging, on each ledger", hangsNode: true},
}

// question is one row of a table. Its subject is an address or a transaction's hash.
type question struct {
	name, kind, subject string
	// right matches a right answer from any interface.
	right *regexp.Regexp
}

// Run starts a network with 12 s blocks on Ashgrove, and prints a table for each setting. It returns an error if any answer
// was wrong or missing, however fast the others were.
func Run(ctx context.Context, out io.Writer, options Options) error {
	blocks := scenario.Default()
	blocks.Name, blocks.Duration.Duration = "answers", time.Second
	blocks.Ashgrove.Confirmations = []uint64{2, 3, 4} // so that a transfer is final soon
	if err := network.Erase(options.Dir); err != nil {
		return err
	}
	shape := network.Shape{Validators: 3, Signers: 5, Coordinators: 1, APIs: 1}
	plan, err := network.Create(options.Dir, network.Options{Scenario: blocks, Shape: shape, Wallets: 2})
	if err != nil {
		return err
	}
	running, err := plan.Start(ctx, network.StartOptions{Programs: options.Programs, Progress: options.Progress})
	if err != nil {
		return err
	}
	defer func() { running.Close(); _ = plan.EraseData() }()

	askers, err := openAskers(ctx, running)
	defer closeAskers(askers)
	if err != nil {
		return err
	}
	options.Progress("paying a deposit, and waiting until it is final")
	questions, err := prepare(ctx, plan)
	if err != nil {
		return err
	}
	var wrong []string
	for _, s := range settings {
		options.Progress(s.name)
		cells, err := measure(ctx, running, s, askers, questions, options.Rounds)
		if err != nil {
			return err
		}
		wrong = append(wrong, write(out, s, askers, questions, cells)...)
	}
	if len(wrong) > 0 {
		return fmt.Errorf("some answers were wrong or missing:\n%s", strings.Join(wrong, "\n"))
	}
	return nil
}

// prepare makes a transfer that is final, and a transaction that stays pending because it skips a nonce.
func prepare(ctx context.Context, plan *network.Plan) ([]question, error) {
	file, err := client.LoadFile(plan.ClientFile())
	if err != nil {
		return nil, err
	}
	key, err := file.Key.Open()
	if err != nil {
		return nil, err
	}
	bridge, err := client.Open(file.Config)
	if err != nil {
		return nil, err
	}
	defer bridge.Close()
	paid, err := bridge.Pay(ctx, key, client.Deposit(key.Address(), 25*protocol.Unit, "answers"), client.WaitOptions{Final: true})
	if err != nil {
		return nil, err
	}
	vault := genesis.Deployment.Ashgrove
	pending, err := keys.SignTx(key, &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(vault.ChainID), Nonce: 5, To: &vault.Bridge, Gas: 100_000,
		GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(10 * params.GWei),
	})
	if err != nil {
		return nil, err
	}
	node, err := ethclient.DialContext(ctx, plan.Validators(protocol.Ashgrove)[0].URL())
	if err != nil {
		return nil, err
	}
	defer node.Close()
	left := genesis.WalletDollars*protocol.Unit - paid.Amount
	return []question{
		{"balance", "balance", key.Address().Hex(), regexp.MustCompile(`"` + left.String() + `"`)},
		{"quote", "quote", "", regexp.MustCompile(`"confirmations": ?2\b`)},
		{"status, pending", "status", pending.Hash().Hex(), regexp.MustCompile(`"stage": ?"pending"`)},
		{"status, final", "status", paid.Source.Hash.Hex(), regexp.MustCompile(`(?s)"stage": ?"minted".*` + paid.Destination.Hash.Hex())},
		{"status, unknown", "status", "", regexp.MustCompile(`up to Ashgrove block \d+ and Brindle block \d+|"transfers":\[\]`)},
		{"empty list", "list", "", regexp.MustCompile(`"transfers":\[\]`)},
		{"`audit`", "audit", "", regexp.MustCompile(`Sound`)},
		{"`admin status`", "admin", "", regexp.MustCompile(`running, epoch 0`)},
	}, node.SendTransaction(ctx, pending)
}

// cell is the turns of one question through one interface.
type cell struct {
	took  []time.Duration
	calls []int64
	wrong []string
}

type place struct{ question, asker string }

// measure asks one question at a time, in a random order and after a random pause. A first round, which is not counted,
// lets the askers that stay connected connect.
func measure(ctx context.Context, running *network.Network, s setting, askers []*asker, questions []question, rounds int) (map[place]*cell, error) {
	if s.freezesSigner {
		thaw := running.Process("signer-1").Freeze()
		defer func() { _ = thaw() }()
	}
	type turn struct {
		question
		by *asker
	}
	var turns []turn
	cells := map[place]*cell{}
	for _, a := range askers {
		a.Set(s.roundTrip, s.hangsNode)
		for _, q := range questions {
			if slices.Contains(a.kinds, q.kind) {
				turns, cells[place{q.name, a.name}] = append(turns, turn{q, a}), new(cell)
			}
		}
	}
	for round := range rounds + 1 {
		rand.Shuffle(len(turns), func(i, j int) { turns[i], turns[j] = turns[j], turns[i] })
		for _, t := range turns {
			if !service.Sleep(ctx, rand.N(maxPause)) {
				return nil, ctx.Err()
			}
			asking, cancel := context.WithTimeout(ctx, patience)
			before, began := t.by.Calls(), time.Now()
			answer := t.by.ask(asking, t.kind, t.subjectOrNew())
			took := time.Since(began)
			cancel()
			if c := cells[place{t.name, t.by.name}]; round > 0 {
				c.took, c.calls = append(c.took, took), append(c.calls, t.by.Calls()-before)
				if !t.right.MatchString(answer) {
					c.wrong = append(c.wrong, answer)
				}
			}
		}
	}
	return cells, nil
}

// subjectOrNew makes up a subject for a question that has none, so that no cache can answer it.
func (q question) subjectOrNew() string {
	unseen := new(big.Int).SetUint64(rand.Uint64())
	switch {
	case q.subject != "":
		return q.subject
	case q.kind == "list":
		return common.BigToAddress(unseen).Hex()
	}
	return common.BigToHash(unseen).Hex()
}

// write prints a table in Markdown, and returns an example from each cell that has wrong answers.
func write(out io.Writer, s setting, askers []*asker, questions []question, cells map[place]*cell) (wrong []string) {
	fmt.Fprintf(out, "\n%s: the median and the worst time in ms, and the median number of requests to nodes.\n\n| |", s.name)
	for _, a := range askers {
		fmt.Fprintf(out, " %s |", a.name)
	}
	fmt.Fprintf(out, "\n|%s\n", strings.Repeat(" --- |", len(askers)+1))
	for _, q := range questions {
		fmt.Fprintf(out, "| %s |", q.name)
		for _, a := range askers {
			c := cells[place{q.name, a.name}]
			if c == nil {
				fmt.Fprint(out, " |")
				continue
			}
			slices.Sort(c.took)
			slices.Sort(c.calls)
			middle := len(c.took) / 2
			fmt.Fprintf(out, " %.0f, %.0f (%d)", 1000*c.took[middle].Seconds(), 1000*slices.Max(c.took).Seconds(), c.calls[middle])
			if len(c.wrong) > 0 {
				fmt.Fprintf(out, " **%d wrong**", len(c.wrong))
				wrong = append(wrong, fmt.Sprintf("%s; %s; %s: %.400s", s.name, q.name, a.name, c.wrong[0]))
			}
			fmt.Fprint(out, " |")
		}
		fmt.Fprintln(out)
	}
	return wrong
}
