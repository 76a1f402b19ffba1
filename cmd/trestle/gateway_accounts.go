package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// ownerPatience is how long a command repeats a request that no replica answers.
const ownerPatience = 45 * time.Second

// ownerCall is one run of a command that needs the owner's API key.
type ownerCall struct {
	*payments.Client
	command *cobra.Command
	args    []string
}

// asOwner makes a command call a gateway, and print the answer in words or as JSON.
func asOwner[Answer any](command *cobra.Command, call func(context.Context, ownerCall) (Answer, error), show func(io.Writer, Answer)) *cobra.Command {
	var flags gatewayFlags
	flags.register(command, "ask")
	_ = command.MarkFlagRequired("gateway")
	asJSON := command.Flags().Bool("json", false, "print the answer as JSON")
	command.RunE = func(command *cobra.Command, args []string) error {
		gateway, err := flags.open("")
		if err != nil {
			return usageError(err)
		}
		defer gateway.Close()
		ctx, cancel := context.WithTimeout(command.Context(), ownerPatience)
		defer cancel()
		answer, err := call(ctx, ownerCall{gateway, command, args})
		switch {
		case errors.Is(err, payments.InvalidRequest):
			return usageError(err)
		case err != nil:
			return err
		case *asJSON:
			return json.NewEncoder(command.OutOrStdout()).Encode(answer)
		}
		show(command.OutOrStdout(), answer)
		return nil
	}
	return command
}

func ownerCommand(use, short string, args cobra.PositionalArgs) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: args}
}

func ownerGroup(use, short string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: use, Short: short, Long: "These call a running gateway, with an API key that has the scope owner. See docs/accounts.md."}
	group.AddCommand(commands...)
	return group
}

func accountsCommand() *cobra.Command {
	suspend := func(isSuspended bool) func(context.Context, ownerCall) (payments.ManagedAccount, error) {
		return func(ctx context.Context, c ownerCall) (payments.ManagedAccount, error) {
			return c.UpdateAccount(ctx, c.args[0], payments.AccountUpdate{Suspended: &isSuspended})
		}
	}
	return ownerGroup("accounts", "Make, suspend and limit accounts",
		asOwner(withLimits(ownerCommand("create NAME", "Make an account", cobra.ExactArgs(1))), createAccount, printAccount),
		asOwner(ownerCommand("list [NAME]", "Show all accounts, or one, with their keys and webhooks", cobra.MaximumNArgs(1)), listAccounts, printAccounts),
		asOwner(withLimits(ownerCommand("limit NAME", "Change the limits that the flags name", cobra.ExactArgs(1))), limitAccount, printAccount),
		asOwner(ownerCommand("suspend NAME", "Refuse all of an account's keys", cobra.ExactArgs(1)), suspend(true), printAccount),
		asOwner(ownerCommand("resume NAME", "End a suspension", cobra.ExactArgs(1)), suspend(false), printAccount),
		asOwner(ownerCommand("log [NAME]", "Show who changed what", cobra.MaximumNArgs(1)), listChanges, printChanges),
		asOwner(ownerCommand("confirm VERSION", "After a recovery, let the keys in the list with this version work again", cobra.ExactArgs(1)), confirmAccounts,
			func(out io.Writer, _ payments.AccountChange) {
				fmt.Fprintln(out, "The list is confirmed, so its keys work.")
			}),
	)
}

func createAccount(ctx context.Context, c ownerCall) (none payments.ManagedAccount, _ error) {
	request := payments.AccountRequest{Name: c.args[0]}
	if err := c.readLimits(&request.Limits); err != nil {
		return none, err
	}
	return c.CreateAccount(ctx, request)
}

func limitAccount(ctx context.Context, c ownerCall) (payments.ManagedAccount, error) {
	account, err := c.GetAccount(ctx, c.args[0])
	if err == nil {
		err = c.readLimits(&account.Limits)
	}
	if err != nil {
		return account, err
	}
	return c.UpdateAccount(ctx, account.Name, payments.AccountUpdate{Limits: &account.Limits})
}

// listAccounts begins again if the accounts change between two pages, since the version must stand for all that is shown.
func listAccounts(ctx context.Context, c ownerCall) (payments.ManagedAccounts, error) {
	if len(c.args) == 1 {
		one, err := c.GetAccount(ctx, c.args[0])
		return payments.ManagedAccounts{Accounts: []payments.ManagedAccount{one}}, err
	}
	all, err := c.ListAccounts(ctx, "")
	for err == nil && all.Next != "" {
		var page payments.ManagedAccounts
		if page, err = c.ListAccounts(ctx, all.Next); err == nil && page.Version != all.Version {
			return listAccounts(ctx, c)
		}
		all.Accounts, all.Next = append(all.Accounts, page.Accounts...), page.Next
	}
	return all, err
}

func listChanges(ctx context.Context, c ownerCall) (payments.AccountChanges, error) {
	all := payments.AccountChanges{Changes: []payments.AccountChange{}}
	for after := int64(0); ; after = all.Changes[len(all.Changes)-1].Number {
		more, err := c.AccountChanges(ctx, append(c.args, "")[0], after)
		if all.Changes = append(all.Changes, more...); err != nil || len(more) == 0 {
			return all, err
		}
	}
}

func confirmAccounts(ctx context.Context, c ownerCall) (none payments.AccountChange, _ error) {
	version, err := strconv.ParseInt(c.args[0], 10, 64)
	if err != nil {
		return none, usageError(fmt.Errorf("%q is not the version that `trestle gateway accounts list` prints", c.args[0]))
	}
	return c.ConfirmAccounts(ctx, version)
}

func gatewayKeysCommand() *cobra.Command {
	issue := withLimits(ownerCommand("issue ACCOUNT NAME", "Make an API key, and print its secret once", cobra.ExactArgs(2)))
	scopes := issue.Flags().StringSlice("scopes", nil, "what the key may do: some of pay, sponsor, read and cancel")
	_ = issue.MarkFlagRequired("scopes")
	return ownerGroup("keys", "Issue and revoke an account's API keys",
		asOwner(issue, func(ctx context.Context, c ownerCall) (none payments.Key, _ error) {
			request := payments.KeyRequest{Name: c.args[1], Scopes: *scopes}
			if err := c.readLimits(&request.Limits); err != nil {
				return none, err
			}
			return c.IssueKey(ctx, c.args[0], request)
		}, printKey),
		asOwner(ownerCommand("revoke ACCOUNT ID", "End an API key", cobra.ExactArgs(2)), func(ctx context.Context, c ownerCall) (payments.Key, error) {
			return c.RevokeKey(ctx, c.args[0], c.args[1])
		}, printKey),
	)
}

func gatewayWebhooksCommand() *cobra.Command {
	var request payments.WebhookRequest
	set := ownerCommand("set ACCOUNT NAME URL", "Add or change a webhook, and print its secret", cobra.ExactArgs(3))
	set.Flags().BoolVar(&request.AllowPrivate, "allow-private", false, "let it reach the gateway's own network, and other addresses that are not public")
	set.Flags().BoolVar(&request.AllAccounts, "all-accounts", false, "send it every account's events; only for the account main")
	set.Flags().BoolVar(&request.NewSecret, "new-secret", false, "replace the secret; the old one signs too for 24 hours")
	return ownerGroup("webhooks", "Set and remove an account's webhooks",
		asOwner(set, func(ctx context.Context, c ownerCall) (payments.Webhook, error) {
			request.URL = c.args[2]
			return c.SetWebhook(ctx, c.args[0], c.args[1], request)
		}, printWebhook),
		asOwner(ownerCommand("remove ACCOUNT NAME", "Remove a webhook", cobra.ExactArgs(2)), func(ctx context.Context, c ownerCall) (payments.ManagedAccount, error) {
			return c.RemoveWebhook(ctx, c.args[0], c.args[1])
		}, printAccount),
	)
}

func withLimits(command *cobra.Command) *cobra.Command {
	command.Flags().String("max-amount", "", "the most `dollars` in one payment from the treasury, or none")
	command.Flags().String("daily-amount", "", "the most `dollars` from the treasury in a day of UTC, or none")
	command.Flags().String("daily-sponsored-gas", "", "the most `gas` for customers' orders in a day of UTC, or none")
	return command
}

// readLimits changes those that the flags name.
func (c ownerCall) readLimits(limits *payments.Limits) error {
	return errors.Join(
		readLimit(c.command, "max-amount", &limits.MaxAmount, protocol.ParseAmount),
		readLimit(c.command, "daily-amount", &limits.DailyAmount, protocol.ParseAmount),
		readLimit(c.command, "daily-sponsored-gas", &limits.DailySponsoredGas, func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }),
	)
}

func readLimit[T any](command *cobra.Command, name string, limit **T, parse func(string) (T, error)) error {
	if flag := command.Flag(name); flag.Changed && flag.Value.String() == "none" {
		*limit = nil
	} else if flag.Changed {
		value, err := parse(flag.Value.String())
		if err != nil {
			return usageError(fmt.Errorf("--%s: %w", name, err))
		}
		*limit = &value
	}
	return nil
}
