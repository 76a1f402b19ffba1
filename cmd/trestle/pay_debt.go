package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func payDebtCommand() *cobra.Command {
	return withReplacePending(walletCommand(&cobra.Command{
		Use:   "pay-debt [ADDRESS]",
		Short: "Have the bridge pay all that it owes an address, with your own gas",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, w *wallet, args []string) error {
		creditor, err := w.whose(args)
		if err != nil {
			return err
		}
		key, err := w.key()
		if err != nil {
			return err
		}
		sent, err := w.PayDebt(ctx, key, creditor)
		if err != nil {
			return err
		}
		return w.result(sent, fmt.Sprintf("The debt to %s is paid, by transaction %s.\n", creditor, sent.Tx))
	}))
}
