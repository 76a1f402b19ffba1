package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/transfer"
)

func findCommand() *cobra.Command {
	var flags gatewayFlags
	var limit int
	var isJSON bool
	command := &cobra.Command{
		Use:   "find TEXT",
		Short: "Find payments, and say where their money is and what comes next",
		Long: "TEXT is a payment's ID, the address of a recipient or a sender, a transaction's hash, a transfer's ID, an idempotency key, " +
			"a reference, or a whole value of the metadata. It shows the newest matches that the API key may see, on all routes.",
		Example: "  trestle gateway find --gateway https://pay.example.com 0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			text := strings.TrimSpace(args[0])
			if text == "" || limit < 1 || limit > 1_000 {
				return usageError(errors.New("give a TEXT, and a --limit from 1 to 1000"))
			}
			gateway, err := flags.open("")
			if err != nil {
				return usageError(err)
			}
			defer gateway.Close()
			ctx, cancel := context.WithTimeout(command.Context(), gatewayPatience)
			defer cancel()
			account, err := gateway.Account(ctx)
			if err != nil {
				return err
			}
			found, err := findPayments(ctx, gateway, text, limit+1)
			if slices.Contains(account.APIKey.Scopes, "owner") && payments.CheckKey(text) == nil {
				keyed, failure := findByPartnersKeys(ctx, gateway, flags, text)
				found, err = append(found, keyed...), errors.Join(err, failure)
			}
			found = newestFirst(found)
			if err == nil && len(found) == 0 {
				err = fmt.Errorf("no payment that this API key may see matches %q; the gateway keeps an ended one only for its retention", text)
			}
			if len(found) > limit {
				found = found[:limit]
				defer fmt.Fprintln(command.ErrOrStderr(), "Older payments match too. Raise --limit to see them.")
			}
			return errors.Join(printFound(command.OutOrStdout(), found, account.HomeLedger, isJSON), err)
		},
	}
	flags.register(command, "ask")
	command.Flags().IntVar(&limit, "limit", 10, "the most payments to show")
	command.Flags().BoolVar(&isJSON, "json", false, "print each payment as a line of JSON")
	_ = command.MarkFlagRequired("gateway")
	return command
}

func printFound(out io.Writer, found []payments.Payment, home string, isJSON bool) (err error) {
	for i := 0; i < len(found) && err == nil; i++ {
		if isJSON {
			err = json.NewEncoder(out).Encode(found[i])
		} else {
			_, err = fmt.Fprintln(out, storyOf(&found[i], home))
		}
	}
	return err
}

// findPayments returns the newest matches of all that a text can mean. With an error, it still returns those that it has found.
func findPayments(ctx context.Context, gateway *payments.Client, text string, most int) (found []payments.Payment, err error) {
	if digits, isID := strings.CutPrefix(text, "pay_"); isID && len(digits) == 32 {
		one, err := gateway.Get(ctx, text)
		if err != nil {
			return nil, err
		}
		return []payments.Payment{one}, nil
	}
	for _, filter := range meaningsOf(text) {
		filter.Limit = min(most, 1_000)
		for count, isFirst := 0, true; count < most && (isFirst || filter.Cursor != ""); isFirst = false {
			page, failure := gateway.List(ctx, filter)
			if !errors.Is(failure, payments.InvalidRequest) { // The text cannot be one of those.
				err = errors.Join(err, failure)
			}
			found, count, filter.Cursor = append(found, page.Payments...), count+len(page.Payments), page.Next
		}
	}
	return found, err
}

// findByPartnersKeys asks as each account, since each has its own idempotency keys.
func findByPartnersKeys(ctx context.Context, owner *payments.Client, flags gatewayFlags, key string) (found []payments.Payment, _ error) {
	for page, isFirst := (payments.ManagedAccounts{}), true; isFirst || page.Next != ""; isFirst = false {
		var err error
		if page, err = owner.ListAccounts(ctx, page.Next); err != nil {
			return found, err
		}
		for i := range page.Accounts {
			flags.account = page.Accounts[i].Name
			partner, err := flags.open("")
			if err != nil {
				return found, err
			}
			own, err := partner.List(ctx, payments.Filter{IdempotencyKey: key})
			partner.Close()
			if found = append(found, own.Payments...); err != nil {
				return found, fmt.Errorf("the account %s: %w", flags.account, err)
			}
		}
	}
	return found, nil
}

// newestFirst also drops repeats.
func newestFirst(found []payments.Payment) []payments.Payment {
	slices.SortFunc(found, func(a, b payments.Payment) int {
		if order := b.Created.Compare(a.Created); order != 0 {
			return order
		}
		return strings.Compare(a.ID, b.ID)
	})
	return slices.CompactFunc(found, func(a, b payments.Payment) bool { return a.ID == b.ID })
}

func meaningsOf(text string) []payments.Filter {
	filters := []payments.Filter{{IdempotencyKey: text}, {Reference: text}, {LedgerReference: text}, {Metadata: text}}
	var hash common.Hash
	if id, err := transfer.ParseID(text); err == nil {
		return append(filters, payments.Filter{Transfer: id})
	} else if hash.UnmarshalText([]byte(text)) == nil && hash != (common.Hash{}) {
		return append(filters, payments.Filter{Transaction: hash})
	} else if address := common.HexToAddress(text); common.IsHexAddress(text) && address != (common.Address{}) {
		return append(filters, payments.Filter{Recipient: address}, payments.Filter{Sender: address})
	}
	return filters
}
