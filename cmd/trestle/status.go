package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/transfer"
)

func statusCommand() *cobra.Command {
	var waiting waitFlags
	command := walletCommand(&cobra.Command{
		Use:   "status TX|ID",
		Short: "Say where a transfer is, and what it is waiting for",
		Long: `Says where a transfer is, from the ledgers and the signers' public feeds.
Name it by the transaction that sent or delivered it, on either ledger, or by its ID, such as deposits/0/17.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, w *wallet, args []string) error {
		tx, transfers, err := w.lookUp(ctx, args[0])
		if err == nil && waiting.waits() {
			transfers, err = w.Wait(ctx, tx, w.watching(waiting.final))
		}
		if err != nil {
			return err
		}
		return w.conclude(args[0], transfers, waiting)
	})
	waiting.register(command)
	return command
}

// lookUp finds the transfers that an argument names, and their transaction.
func (w *wallet) lookUp(ctx context.Context, name string) (tx common.Hash, transfers []transfer.Transfer, err error) {
	if !strings.Contains(name, "/") {
		if tx.UnmarshalText([]byte(name)) != nil {
			return tx, nil, usageError(fmt.Errorf("%q is neither a transaction's hash (0x and 64 digits) nor an ID such as deposits/0/17", name))
		}
		transfers, err = w.Status(ctx, tx)
		return tx, transfers, err
	}
	id, err := transfer.ParseID(name)
	if err != nil {
		return tx, nil, usageError(err)
	}
	got, err := w.StatusOf(ctx, id)
	return got.Source.Hash, []transfer.Transfer{got}, err
}

// conclude prints transfers. An ID selects one transfer of a batch, unless a reorg has renumbered them since.
func (w *wallet) conclude(name string, transfers []transfer.Transfer, waiting waitFlags) error {
	if i := slices.IndexFunc(transfers, func(t transfer.Transfer) bool { return t.ID.String() == name }); i >= 0 {
		transfers = transfers[i : i+1]
	}
	if err := w.result(transfers, describe(w.file.Deployment, transfers...)); err != nil {
		return err
	}
	return waiting.verdict(transfers...)
}

var errUnpaid = errors.New("the recipient was not paid")

type waitFlags struct{ wait, final bool }

func (f *waitFlags) register(command *cobra.Command) {
	command.Flags().BoolVar(&f.wait, "wait", false, "follow it to its end, and fail unless the recipient has the money")
	command.Flags().BoolVar(&f.final, "final", false, "like --wait, and then wait until no reorg is expected to undo the end")
}

func (f waitFlags) waits() bool { return f.wait || f.final }

// verdict returns an error for a transfer that ended unpaid, so that a script cannot mistake a refund for a payment.
func (f waitFlags) verdict(transfers ...transfer.Transfer) error {
	for _, t := range transfers {
		if f.waits() && t.Stage != transfer.Minted && t.Stage != transfer.Released {
			return fmt.Errorf("%w: the transfer ended as %s", errUnpaid, t.Stage)
		}
	}
	return nil
}
