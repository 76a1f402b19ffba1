package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/relay"
)

func relayCommand() *cobra.Command {
	return withReplacePending(walletCommand(&cobra.Command{
		Use:   "relay TX|ID",
		Short: "Deliver a transfer with your own gas, when no coordinator does",
		Long: `Delivers a transfer without any coordinator, and its refund if it gets one. If it is owed, has the debt paid.
It need not be your transfer. Your key pays the gas, also of the other transfers that are signed and waiting.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, w *wallet, args []string) error {
		tx, named, err := w.lookUp(ctx, args[0])
		if errors.Is(err, client.ErrCannotTell) && ctx.Err() == nil {
			if tx == (common.Hash{}) {
				return fmt.Errorf("%w\nName the transfer by its transaction, which can be relayed all the same", err)
			}
		} else if err != nil {
			return w.printUnknown(err)
		}
		key, err := w.key()
		if err != nil {
			return err
		}
		transfers, err := relay.Deliver(ctx, w.Client, key, tx, w.watchingNamed(args[0], named, waitFlags{}))
		if err != nil {
			return err
		}
		return w.conclude(args[0], named, transfers, waitFlags{})
	}))
}
