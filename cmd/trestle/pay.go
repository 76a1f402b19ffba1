package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/tools/payroll"
	"trestle.example/trestle/protocol"
)

// paying is a run of a payroll, as the flags describe it.
type paying struct {
	gateway                        gatewayFlags
	burn, fast, yes, dryRun, check bool
	areNew, hasRouteFlag           bool
	newSince                       time.Time
	answers                        io.Reader
}

func payCommand() *cobra.Command {
	var p paying
	command := walletCommand(&cobra.Command{
		Use:   "pay FILE",
		Short: "Pay each row of a CSV file once",
		Long: `Pay each row of a CSV file once.

FILE has the columns recipient, amount and reference.
The command checks all of it, shows what is unpaid, and asks before it sends. It writes each row's result
beside the file: payroll.csv gets payroll.results.csv.
Running it again pays only what is unpaid, even after a crash or an edit.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, w *wallet, args []string) error {
		return w.listProblems(p.run(ctx, w, args[0]))
	})
	flags := command.Flags()
	flags.BoolVar(&p.burn, "burn", false, "burn backed tokens and release dollars, for a file whose column direction says payouts")
	flags.BoolVar(&p.fast, "fast", false, "offer the deposits to fillers, and pay their fees on top of the amounts")
	p.gateway.register(command, "pay from the treasury of")
	flags.BoolVar(&p.areNew, "new-payments", false, "pay rows for whose recipients the file had other rows before")
	registerNewSince(flags, &p.newSince, "what is unpaid")
	flags.Lookup("new-since").Usage = "say that the file dates from this `time`, and not from five days ago, so that no earlier payment is mistaken for one of its rows"
	flags.BoolVar(&p.yes, "yes", false, "send without asking")
	flags.BoolVar(&p.dryRun, "dry-run", false, "show what is paid and what the rest would cost, and send and write nothing")
	flags.BoolVar(&p.check, "check", false, "only read the file, which needs no nodes and no client's file")
	command.MarkFlagsMutuallyExclusive("dry-run", "check")

	withLedgers := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		p.hasRouteFlag = flags.Changed("route")
		if p.answers = command.InOrStdin(); !p.check {
			return withLedgers(command, args)
		}
		w := wallet{out: command.OutOrStdout()}
		w.json, _ = flags.GetBool("json")
		return w.listProblems(w.checkPayroll(args[0]))
	}
	return withReplacePending(command)
}

func (p *paying) run(ctx context.Context, w *wallet, path string) (err error) {
	rows, err := payroll.Load(path)
	if err != nil {
		return err
	}
	// Plan refuses a name that is unknown, or that is not the flag's.
	if route, err := w.file.Network.Route(payroll.RouteOf(rows)); err == nil && !p.hasRouteFlag {
		if w.file.Config, err = w.file.On(route.Name); err != nil {
			return usageError(err)
		}
	}
	engine, err := sending.Open(w.file.Config)
	if err != nil {
		return err
	}
	defer engine.Close()
	options := payroll.Options{Bridge: engine, Path: path, Rows: rows, Payer: payroll.PayerOn(engine.Route, common.Address{}, protocol.Deposits), Say: w.say}
	options.Fast, options.NewPayments, options.NewSince = p.fast, p.areNew, p.newSince
	if w.file.CacheDir == "" {
		return usageError(errors.New("there is no home folder in which to archive the run; set cache_dir in the client's file"))
	}
	options.Archive = w.archive()
	if p.burn {
		options.Payer.Direction = protocol.Payouts
	}
	if err := p.chooseChannel(ctx, w, &options); err != nil {
		return err
	}
	if !p.dryRun {
		unlock, err := payroll.Lock(path)
		if err != nil {
			return err
		}
		defer unlock()
	}
	run, err := payroll.Plan(ctx, options)
	if err != nil {
		return err
	}
	plan, err := describePlan(w.file.Deployment, run), run.CheckMeans(ctx)
	if p.dryRun && err == nil {
		return w.result(reportOf(run), plan)
	}
	if fmt.Fprint(w.aside, plan); err != nil {
		return err
	}
	if !p.yes && run.Cost != nil && !p.confirms(ctx, w) {
		return fmt.Errorf("%w: the answer was not yes; --yes skips the question", client.ErrRefused)
	}
	return w.concludePayroll(run, run.Pay(ctx))
}

// archive is the folder with this machine's runs of payrolls on this bridge.
func (w *wallet) archive() string {
	home := w.file.Deployment.Ashgrove
	return filepath.Join(w.file.CacheDir, "payrolls", fmt.Sprintf("%d-%s", home.ChainID, home.Token)) // A takeover keeps both.
}

// chooseChannel sets the channel, and the account that it pays from.
func (p *paying) chooseChannel(ctx context.Context, w *wallet, options *payroll.Options) (err error) {
	switch {
	case len(p.gateway.urls) > 0:
		var gateway *payments.Client
		if gateway, err = p.gateway.open(options.Payer.Route); err != nil {
			return usageError(err)
		}
		options.Channel, options.Payer.Address, err = payroll.Gateway(ctx, gateway, w.file.Deployment)
	case p.gateway.apiKeyFile != "":
		return usageError(errors.New("--api-key-file needs --gateway"))
	case p.dryRun:
		options.Channel = payroll.Direct(options.Bridge, nil)
		options.Payer.Address, err = w.address()
	default:
		var key client.Key
		if key, err = w.key(); err == nil {
			options.Channel, options.Payer.Address = payroll.Direct(options.Bridge, key), key.Address()
		}
	}
	return err
}

func (p *paying) confirms(ctx context.Context, w *wallet) bool {
	fmt.Fprint(w.aside, "Pay the unpaid rows? [y/N] ")
	answered := make(chan string, 1)
	go func() { // A read cannot be interrupted, and Ctrl-C must end the question.
		line, _ := bufio.NewReader(p.answers).ReadString('\n')
		answered <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answered:
		return answer == "y" || answer == "yes"
	case <-ctx.Done():
		return false
	}
}
