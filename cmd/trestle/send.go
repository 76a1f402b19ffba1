package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

func depositCommand() *cobra.Command {
	s := &sending{order: client.Order{Direction: protocol.Deposits}}
	command := s.command("deposit", "Lock dollars on Ashgrove, and mint backed tokens on Brindle")
	command.Flags().DurationVar(&s.order.Lifetime, "lifetime", 0, "refund it if it is not delivered in this time (default 1h)")
	return command
}

func burnCommand() *cobra.Command {
	s := &sending{order: client.Order{Direction: protocol.Payouts}}
	return s.command("burn", "Burn backed tokens on Brindle, and release dollars on Ashgrove")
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
	client.Transfer
}

func (s *sending) command(name, summary string) *cobra.Command {
	command := walletCommand(&cobra.Command{
		Use:   name + " AMOUNT",
		Short: summary,
		Long: summary + `.

AMOUNT is in dollars, such as 12.50. Running the same command again with the same --ref never pays
twice, so that is the thing to do after a crash, a timeout or a reorg.`,
		Args: cobra.ExactArgs(1),
	}, s.run)
	flags := command.Flags()
	flags.StringVar(&s.to, "to", "", "the recipient's `address` (default your own)")
	flags.StringVar(&s.order.Reference, "ref", "", "your own name for this payment, such as an invoice number (default a random one)")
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
		order.Reference = strings.ToLower(rand.Text())
	}

	// The reference is on the screen before anything is sent, for whoever has to try again.
	w.say("%s to %s, with --ref %s", order.Amount, order.To, order.Reference)
	if !quote.Fits {
		w.say("the caps are nearly spent, so it may have to wait for them")
	}
	transfer, err := s.pay(ctx, w, key, order)
	switch {
	case errors.Is(err, client.ErrRefused):
		return err
	case err != nil:
		return fmt.Errorf("%w\nRun the same command with --ref %q to carry on. It will not pay twice", err, order.Reference)
	}
	if err := w.result(payment{order.Reference, transfer}, describe(transfer)); err != nil {
		return err
	}
	return s.verdict(transfer)
}

func (s *sending) pay(ctx context.Context, w *wallet, key client.Key, order client.Order) (client.Transfer, error) {
	sent, err := w.Send(ctx, key, order)
	if err != nil {
		return client.Transfer{}, err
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
		return client.Transfer{}, err
	}
	for _, transfer := range transfers {
		if transfer.Ref == order.Ref() {
			return transfer, nil
		}
	}
	return transfers[0], nil // A reorg has just taken it out of its block.
}
