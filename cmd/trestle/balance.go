package main

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/protocol"
)

func balanceCommand() *cobra.Command {
	return walletCommand(&cobra.Command{
		Use:   "balance [ADDRESS]",
		Short: "Show what an address has on both ledgers",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, w *wallet, args []string) error {
		address, err := w.whose(args)
		if err != nil {
			return err
		}
		balance, err := w.Balance(ctx, address)
		if err != nil {
			return err
		}
		return w.result(balance, describeBalance(w.file.Deployment, balance))
	})
}

func (w *wallet) whose(args []string) (common.Address, error) {
	if len(args) > 0 {
		address, err := protocol.ParseAddress(args[0])
		if err != nil {
			err = usageError(err)
		}
		return address, err
	}
	return w.address()
}
