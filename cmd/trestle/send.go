package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func depositCommand() *cobra.Command {
	s := &sending{order: client.Order{Direction: protocol.Deposits}}
	command := s.command("deposit", "Lock dollars in the Vault, and mint backed tokens on the other chain")
	command.Flags().DurationVar(&s.order.Lifetime, "lifetime", 0, "refund it if it is not delivered in this time (default 1h)")
	command.Flags().BoolVar(&s.order.IgnoreQueue, "ignore-queue", false, "send it even if the queue ahead of it is expected to outlast its lifetime")
	return command
}

func burnCommand() *cobra.Command {
	s := &sending{order: client.Order{Direction: protocol.Payouts}}
	return s.command("burn", "Burn backed tokens, and release dollars from the Vault on the other chain")
}

// sending is a deposit or a burn, as the flags describe it.
type sending struct {
	order client.Order
	to    string
	quote bool
	waitFlags
}

// payment is the result of a deposit or a burn.
type payment struct {
	Reference string `json:"reference"`
	transfer.Transfer
}

func (s *sending) command(name, summary string) *cobra.Command {
	command := walletCommand(&cobra.Command{
		Use:   name + " AMOUNT",
		Short: summary,
		Long: summary + `.

AMOUNT is in dollars, such as 12.50. Running the same command again with the same --ref never pays
twice, so that is the thing to do after a crash, a timeout or a reorg. The same holds for a
reference that another program has sent or is still sending, alone or in a batch.`,
		Args: cobra.ExactArgs(1),
	}, s.run)
	flags := command.Flags()
	flags.StringVar(&s.to, "to", "", "the recipient's `address` (default your own)")
	flags.StringVar(&s.order.Reference, "ref", "", "your own name for this payment, such as an invoice number (default a random one)")
	flags.TimeVar(&s.order.Created, "created", time.Time{}, []string{time.RFC3339},
		"the `time` when the reference was made, such as 2027-01-04T09:00:00Z, so that your older batches need not be read")
	flags.BoolVar(&s.quote, "quote", false, "say what it would wait for, and send nothing")
	s.register(command)
	return command
}

func (s *sending) run(ctx context.Context, w *wallet, args []string) (err error) {
	order := s.order
	if order.Amount, err = protocol.ParseAmount(args[0]); err != nil {
		return fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	if s.to != "" {
		if order.To, err = protocol.ParseAddress(s.to); err != nil {
			return fmt.Errorf("%w: %w", client.ErrRefused, err)
		}
	}
	quote, err := w.Quote(ctx, order.Direction, order.Amount)
	if err != nil {
		return err
	}
	if s.quote {
		return w.result(quote, describeQuote(quote))
	}
	key, err := w.file.Key.Open()
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	if s.to == "" {
		order.To = key.Address()
	}
	if order.Reference == "" {
		order.Reference, order.Created = strings.ToLower(rand.Text()), time.Now()
	}

	// The reference (the idempotency key) is printed before anything is sent, so that a retry can reuse it.
	w.say("%s to %s, with --ref %s", order.Amount, order.To, order.Reference)
	if !quote.Fits {
		w.say("%s", describeCapWait(quote))
	}
	transfer, err := s.pay(ctx, w, key, order)
	switch {
	case errors.Is(err, client.ErrRefused):
		return err
	case err != nil:
		return fmt.Errorf("%w\nRun the same command with --ref %q to carry on. It will not pay twice", err, order.Reference)
	}
	if err := w.result(payment{order.Reference, transfer}, describe(w.file.Deployment, transfer)); err != nil {
		return err
	}
	return s.verdict(transfer)
}

func (s *sending) pay(ctx context.Context, w *wallet, key client.Key, order client.Order) (transfer.Transfer, error) {
	sent, err := w.Send(ctx, key, order)
	if err == nil {
		err = sent.Traceable()
	}
	if err != nil {
		return transfer.Transfer{}, err
	}
	if sent.Repeat {
		w.say("that reference has been paid already, in transaction %s, and is not paid again", sent.Tx)
	} else {
		w.say("sent in transaction %s", sent.Tx)
	}
	if s.waits() {
		return w.Pay(ctx, key, order, w.watching(s.final))
	}
	transfers, err := w.Status(ctx, sent.Tx)
	if err != nil {
		return transfer.Transfer{}, err
	}
	for _, transfer := range transfers {
		if transfer.Ref == order.Ref() && transfer.Sender == key.Address() {
			return transfer, nil
		}
	}
	return transfers[0], nil // A reorg has just taken it out of its block.
}
