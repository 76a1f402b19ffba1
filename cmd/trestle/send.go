package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func depositCommand() *cobra.Command {
	s := &sendCommand{order: client.Order{Direction: protocol.Deposits}}
	command := s.command("deposit", "Lock dollars, and mint backed tokens on the other chain")
	command.Flags().DurationVar(&s.order.Lifetime, "lifetime", 0, "refund it if it is not delivered in this time, or in 26h if that is less (default 1h)")
	command.Flags().BoolVar(&s.order.IgnoreQueue, "ignore-queue", false, "send it even if the queue ahead of it is expected to outlast its lifetime")
	command.Flags().BoolVar(&s.order.Fast, "fast", false, "offer a fee to whoever pays the recipient at once; if nobody does, all of it arrives at the usual time")
	command.Flags().Uint16Var(&s.order.FillFeeBps, "fill-fee-bps", 0,
		fmt.Sprintf("the fee of --fast, in `N` ten-thousandths of the amount, up to %d (default %d)", client.MaxFillFeeBps, client.DefaultFillFeeBps))
	command.PreRunE = func(command *cobra.Command, _ []string) error { // A deposit's last ledger is its route's.
		if command.Flags().Changed("fill-fee-bps") && s.order.FillFeeBps == 0 { // An Order takes that for the default.
			return usageError(errors.New("--fill-fee-bps must be at least 1; to pay no fee, leave out --fast"))
		}
		if route := command.Flags().Lookup("route"); s.to.ledger != "" && route.Changed && !strings.EqualFold(route.Value.String(), s.to.ledger) {
			return usageError(errors.New("--route and --to name two ledgers, and a deposit goes to one"))
		} else if s.to.ledger != "" {
			return command.Flags().Set("route", s.to.ledger)
		}
		return nil
	}
	return command
}

func burnCommand() *cobra.Command {
	s := &sendCommand{order: client.Order{Direction: protocol.Payouts}}
	command := s.command("burn", "Burn backed tokens, and release dollars on the home ledger or go on to another")
	command.Flags().StringVar(&s.refundTo, "refund-to", "", "the `address` that gets dollars on the home ledger if it cannot go on (default your own)")
	return command
}

// sendCommand is a deposit or a burn, as the flags describe it.
type sendCommand struct {
	order            client.Order
	to               payee
	refundTo, number string
	series           []string
	quote            bool
	waitFlags
}

// payee is the flag --to, which gives a recipient, a ledger's name, or both as NAME:ADDRESS or by being repeated.
type payee struct{ ledger, address string }

var ledgerAndAddress = regexp.MustCompile(`(?s)^(?:([A-Za-z][A-Za-z0-9-]{0,31})(?:$|:(.+))|(.*))$`)

// Set implements pflag.Value.
func (p *payee) Set(text string) error {
	parts := ledgerAndAddress.FindStringSubmatch(text)
	ledger, address := parts[1], parts[2]+parts[3]
	if text == "" {
		return errors.New("--to is empty")
	} else if ledger != "" && p.ledger != "" || address != "" && p.address != "" {
		return errors.New("give one recipient, one ledger's name, or one of each")
	}
	p.ledger, p.address = p.ledger+ledger, p.address+address
	return nil
}

// String implements pflag.Value.
func (p *payee) String() string { return strings.Trim(p.ledger+":"+p.address, ":") }

// Type implements pflag.Value.
func (*payee) Type() string { return "address" }

// payment is the result of a deposit or a burn.
type payment struct {
	Reference   string           `json:"reference,omitempty"`
	MinBlock    transfer.Heights `json:"min_block"`
	OtherBridge common.Address   `json:"other_bridge,omitzero"`
	transfer.Transfer
}

func (s *sendCommand) command(name, summary string) *cobra.Command {
	command := walletCommand(&cobra.Command{
		Use:   name + " AMOUNT",
		Short: summary,
		Long: summary + `.

AMOUNT is in dollars, such as 12.50. Running the same command again with the same --ref or --number
never pays twice, so that is the thing to do after a crash, a timeout or a reorg. The same holds
for a reference that another program has sent or is still sending, alone or in a batch.

A reference belongs to one route. On any route but the first, --ref begins with the route's name,
as in cedar:invoice-7, and so does --series, as in cedar.payroll. Where there are several routes,
a --number without a --series needs --route.`,
		Args: cobra.ExactArgs(1),
	}, s.run)
	flags := command.Flags()
	flags.Var(&s.to, "to", "the recipient's `address` (default your own), the name of the ledger on which it is paid, or NAME:ADDRESS")
	flags.StringVar(&s.order.Reference, "ref", "", "your own name for this payment, such as an invoice number (default a random one)")
	flags.StringVar(&s.number, "number", "", "your own number `N` for this payment, which costs less gas than a --ref")
	flags.StringArrayVar(&s.series, "series", nil, seriesUsage)
	command.MarkFlagsMutuallyExclusive("ref", "number")
	registerNewSince(flags, &s.order.NewSince, "the payment")
	flags.BoolVar(&s.quote, "quote", false, "say what it would wait for, and send nothing")
	s.register(command)
	return withReplacePending(command)
}

func registerNewSince(flags *pflag.FlagSet, since *time.Time, what string) {
	flags.TimeVar(since, "new-since", time.Time{}, []string{time.RFC3339, time.DateOnly},
		"say that "+what+" was not sent before this `time`, so that it is not mistaken for a payment that a deep reorg removed")
}

const replacePendingFlag = "replace-pending"

func withReplacePending(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(replacePendingFlag, false, "cancel an earlier transaction of the key if it is stuck and in the way")
	return command
}

func (s *sendCommand) run(ctx context.Context, w *wallet, args []string) (err error) {
	order := s.order
	if order.Amount, err = protocol.ParseAmount(args[0]); err != nil {
		return fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	if order.To, err = parsePayee("--to", s.to.address); err != nil {
		return err
	}
	if order.RefundTo, err = parsePayee("--refund-to", s.refundTo); err != nil {
		return err
	}
	if order.Direction == protocol.Payouts && s.to.ledger != "" && !strings.EqualFold(s.to.ledger, w.Route().Home) {
		order.Onward = s.to.ledger
	}
	series, err := seriesOf(s.series, s.number != "")
	if err == nil && s.number != "" {
		order.Numbered, err = parseNumbered(series, s.number)
	}
	if err != nil {
		return usageError(err)
	}
	if s.quote {
		return w.quote(ctx, order)
	}
	key, err := w.file.Key.Open()
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	if s.to.address == "" {
		order.To = key.Address()
	}
	if order.Reference == "" && s.number == "" {
		if order.Reference, order.NewSince = strings.ToLower(rand.Text()), time.Now(); len(w.file.Network) > 1 {
			order.Reference = transfer.TextOn(w.Route().Name, order.Reference)
		}
	}

	// The reference (the idempotency key) is printed before anything is sent, so that a retry can reuse it.
	var where string
	if order.Onward != "" {
		where = " on " + w.file.Network.Label(order.Onward)
	} else if len(w.file.Network) > 1 {
		where = " on " + w.file.Deployment.Name(order.Direction.Destination())
	}
	w.say("%s to %s%s, with %s", order.Amount, order.To, where, refFlag(order))
	sent, paid, err := s.pay(ctx, w, w.Client, key, order)
	switch {
	case errors.Is(err, client.ErrRefused):
		return err
	case err != nil:
		return fmt.Errorf("%w\nRun the same command with %s to carry on. It will not pay twice", err, refFlag(order))
	}
	text := fmt.Sprintf("It is in transaction %s. Its stage is not known.\n", paid.Source.Hash)
	if paid.Stage != "" {
		text = describe(w.file.Deployment, labelled(w.file.Network, paid)...)
	}
	if err := w.result(payment{order.Reference, transfer.MinBlockOn(order.Direction.Source(), paid.Source.Block).Named(w.Route()), sent.OtherBridge, paid}, text); err != nil {
		return err
	}
	return s.verdict(paid)
}

// parsePayee returns zero for a flag that is not given.
func parsePayee(flag, text string) (address common.Address, err error) {
	if text == "" {
		return address, nil
	}
	if address, err = protocol.ParseAddress(text); err != nil {
		return address, fmt.Errorf("%w: %w", client.ErrRefused, err)
	} else if address == (common.Address{}) { // It would pass for none.
		return address, fmt.Errorf("%w: %s is the zero address, so nobody could spend what it got", client.ErrRefused, flag)
	}
	return address, nil
}

var plainWord = regexp.MustCompile(`^[\w./:-]+$`)

// refFlag writes the flag as a shell reads it. It leaves out a reference that would not survive being copied from a terminal.
func refFlag(order client.Order) string {
	reference := order.Reference
	switch {
	case reference == "":
		return fmt.Sprintf("--series=%s --number %d", order.Numbered.Series, order.Numbered.Number)
	case plainWord.MatchString(reference):
		return "--ref " + reference
	case strings.ContainsFunc(reference, func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsPrint(r) }):
		return "the same --ref"
	}
	return "--ref '" + strings.ReplaceAll(reference, "'", `'\''`) + "'"
}

// payer is what pay needs of a client.
type payer interface {
	Send(context.Context, client.Key, client.Order) (client.Sent, error)
	Pay(context.Context, client.Key, client.Order, client.WaitOptions) (transfer.Transfer, error)
	Status(context.Context, common.Hash) ([]transfer.Transfer, error)
}

func (s *sendCommand) pay(ctx context.Context, w *wallet, bridge payer, key client.Key, order client.Order) (client.Sent, transfer.Transfer, error) {
	sent, err := bridge.Send(ctx, key, order)
	if err != nil {
		return sent, transfer.Transfer{}, err
	}
	if sent.Repeat {
		w.say("that reference has been paid already, in transaction %s, and is not paid again", sent.Tx)
	} else {
		w.say("sent in transaction %s", sent.Tx)
	}
	paid, err := s.follow(ctx, w, bridge, key, order, sent)
	return sent, paid, err
}

// follow returns the transfer of an order that is in a block. It has no stage if that is not known.
func (s *sendCommand) follow(ctx context.Context, w *wallet, bridge payer, key client.Key, order client.Order, sent client.Sent) (transfer.Transfer, error) {
	if s.waits() {
		paid, err := bridge.Pay(ctx, key, order, s.options(w))
		// Pay does not know that this run may have sent something, even if another paid.
		if errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrVersion1) {
			reason := strings.TrimPrefix(err.Error(), client.ErrRefused.Error()+": ")
			err = fmt.Errorf("%w, but cannot be sent again now: %s", client.ErrUnconfirmed, reason)
		}
		return paid, err
	}
	stageless := transfer.Transfer{
		Direction: order.Direction, Sender: key.Address(), Recipient: order.To, Amount: order.Amount, Ref: order.Ref(), Numbered: order.Numbered,
		Source: transfer.Tx{Hash: sent.Tx, Block: sent.MinBlock[order.Direction.Source()]},
	}
	transfers, err := bridge.Status(ctx, sent.Tx)
	if isOld := (sent.OtherBridge != common.Address{}); (errors.Is(err, client.ErrCannotTell) || isOld && err != nil) && ctx.Err() == nil {
		w.say("its stage: %v", err)
		return stageless, nil
	}
	if err != nil {
		return transfer.Transfer{}, err
	}
	for _, transfer := range transfers {
		if order.SentAs(transfer, key.Address(), sent.Tx) {
			return transfer, nil
		}
	}
	return transfer.Transfer{}, fmt.Errorf("%w, but a reorg has just undone it", client.ErrUnconfirmed)
}
