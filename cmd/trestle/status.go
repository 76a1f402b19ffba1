package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func statusCommand() *cobra.Command {
	var waiting waitFlags
	command := walletCommand(&cobra.Command{
		Use:   "status TX|ID",
		Short: "Say where a transfer is, and what it is waiting for",
		Long: `Says where a transfer is, from the ledgers and the signers' public feeds.
Name it by the transaction that sent or delivered it, on either ledger, or by its ID, such as deposits/0/17 or cedar/payouts/0/5.
A transaction is sought on every route that the client's file has nodes for. An onward transfer is followed to its last ledger.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, w *wallet, args []string) error {
		tx, transfers, err := w.lookUp(ctx, args[0])
		// An ID gives no transaction to wait for until the client can tell what it stands for.
		for said := false; waiting.waits() && errors.Is(err, client.ErrCannotTell) && tx == (common.Hash{}) && service.Sleep(ctx, time.Second); said = true {
			if !said {
				w.say("still trying: %v", err)
			}
			tx, transfers, err = w.lookUp(ctx, args[0])
		}
		named := transfers
		mayTellLater := errors.Is(err, client.ErrCannotTell) && tx != common.Hash{} && ctx.Err() == nil
		if (err == nil || mayTellLater) && waiting.waits() {
			waited := w.Client
			transfers, err = w.Wait(ctx, tx, w.watchingNamed(args[0], named, waiting))
			if errors.Is(err, client.ErrUnknown) && !isID(args[0]) { // A pending transaction does not show its route.
				if _, _, unknown := w.lookUp(ctx, args[0]); unknown == nil && w.Route().Name != waited.Route().Name {
					transfers, err = w.Wait(ctx, tx, waiting.options(w))
				}
			}
		}
		if err != nil {
			return w.printUnknown(err)
		}
		return w.conclude(args[0], named, transfers, waiting)
	})
	waiting.register(command)
	return command
}

// printUnknown returns an error. Under --json it first prints the blocks of a negative answer, which the error's text names.
func (w *wallet) printUnknown(err error) error {
	unknown, ok := errors.AsType[*client.UnknownError](err)
	if !ok || !w.json {
		return err
	}
	return errors.Join(err, w.result(struct {
		Detail string        `json:"detail"`
		AsOf   transfer.AsOf `json:"as_of"`
		Ran    *client.Ran   `json:"ran,omitempty"`
	}{unknown.Error(), unknown.AsOf, unknown.Ran}, ""))
}

// lookUp finds the transfers that an argument names, and their transaction. It turns the wallet to their route.
func (w *wallet) lookUp(ctx context.Context, name string) (tx common.Hash, transfers []transfer.Transfer, err error) {
	if !isID(name) {
		if tx.UnmarshalText([]byte(name)) != nil {
			return tx, nil, usageError(fmt.Errorf("%q is neither a transaction's hash (0x and 64 digits) nor an ID such as deposits/0/17", name))
		}
		var found *client.Client
		found, transfers, err = w.Find(ctx, tx)
		w.turnTo(found)
		return tx, transfers, err
	}
	id, err := transfer.ParseID(name)
	if err != nil {
		return tx, nil, usageError(err)
	}
	found, err := w.On(cmp.Or(id.Route, w.Route().Name))
	if err != nil {
		return tx, nil, usageError(err)
	}
	w.turnTo(found)
	got, err := w.StatusOf(ctx, id.On(w.Route()))
	return got.Source.Hash, []transfer.Transfer{got}, err
}

func (w *wallet) turnTo(route *client.Client) { w.Client, w.file.Config = route, route.Config() }

// conclude prints transfers. If the name is an ID, it prints only the one that lookUp found, which a reorg may have renumbered.
func (w *wallet) conclude(name string, named, transfers []transfer.Transfer, waiting waitFlags) error {
	if len(named) > 0 && isID(name) {
		was := named[0]
		var same []transfer.Transfer
		for _, t := range transfers {
			if t = asNamed(t, was); isSameTransfer(t, was) {
				same = append(same, t)
			}
		}
		if len(same) == 0 {
			return fmt.Errorf("a reorg has undone what was %s; ask again by its transaction, %s", name, was.Source.Hash)
		}
		i := max(0, slices.IndexFunc(same, func(t transfer.Transfer) bool { return t.ID == was.ID }))
		transfers = same[i : i+1]
	}
	var text string
	if !w.json { // There may be thousands.
		text = describe(w.file.Deployment, labelled(w.file.Network, transfers...)...)
	}
	if err := w.result(transfers, text); err != nil {
		return err
	}
	return waiting.verdict(transfers...)
}

func isID(name string) bool { return strings.Contains(name, "/") }

// watchingNamed is watching, but for an ID it leaves out the other transfers of its transaction.
func (w *wallet) watchingNamed(name string, named []transfer.Transfer, waiting waitFlags) client.WaitOptions {
	options := waiting.options(w)
	if len(named) > 0 && isID(name) {
		options.Only = func(t transfer.Transfer) bool { return isSameTransfer(asNamed(t, named[0]), named[0]) }
	}
	return options
}

// asNamed returns a transfer's refund if a refund was named, and otherwise the transfer.
func asNamed(t, named transfer.Transfer) transfer.Transfer {
	if named.Kind == protocol.Refund.String() {
		return t.Leg()
	}
	return t
}

func isSameTransfer(a, b transfer.Transfer) bool {
	return a.Direction == b.Direction && a.Kind == b.Kind && a.Ref == b.Ref && a.Sender == b.Sender && a.Recipient == b.Recipient && a.Amount == b.Amount
}

var errUnpaid = errors.New("the recipient was not paid")

type waitFlags struct{ wait, final, spendable bool }

func (f *waitFlags) register(command *cobra.Command) {
	command.Flags().BoolVar(&f.wait, "wait", false, "follow it to its end, and fail unless the recipient has the money")
	command.Flags().BoolVar(&f.final, "final", false, "like --wait, and then wait until no reorg is expected to undo the end")
	command.Flags().BoolVar(&f.spendable, "spendable", false, "like --wait, but stop once a filler has paid the recipient")
}

func (f waitFlags) waits() bool { return f.wait || f.final || f.spendable }

func (f waitFlags) options(w *wallet) client.WaitOptions {
	options := w.watching(f.final)
	options.Spendable = f.spendable
	return options
}

// verdict returns an error for a transfer that ended unpaid, so that a script cannot mistake a refund for a payment.
func (f waitFlags) verdict(transfers ...transfer.Transfer) error {
	for _, t := range transfers {
		switch {
		case !f.waits() || t.Spendable() || t.Void.Outcome == transfer.VoidPaid:
		case t.Void.Outcome == transfer.VoidUnknown:
			return fmt.Errorf("a repair voided %s, and the ledgers do not say whether %s had been paid", t.ID, t.Recipient)
		case t.Void.Outcome == transfer.VoidOwed:
			return fmt.Errorf("a repair voided %s because it had become a debt to %s, which may have been paid since; `trestle balance` shows what is owed",
				t.ID, t.Recipient)
		default:
			return fmt.Errorf("%w: %s, to %s, ended as %s", errUnpaid, t.ID, t.Recipient, t.Stage)
		}
	}
	return nil
}
