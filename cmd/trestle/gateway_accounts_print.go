package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"trestle.example/trestle/client/payments"
)

func printAccounts(out io.Writer, all payments.ManagedAccounts) {
	for _, account := range all.Accounts {
		printAccount(out, account)
	}
	if all.Unconfirmed {
		fmt.Fprintf(out, "\nThe database has lost data, so no key works. Make again any change that this list lacks, and list it anew.\n"+
			"Once it is right, run `trestle gateway accounts confirm %d`.\n", all.Version)
	}
}

func printAccount(out io.Writer, account payments.ManagedAccount) {
	fmt.Fprintf(out, "%s%s: %s\n", account.Name, noteIf(account.Suspended, "suspended"), describeLimits(account.Limits))
	for _, key := range account.Keys {
		fmt.Fprintln(out, " ", describeAPIKey(key))
	}
	for _, hook := range account.Webhooks {
		fmt.Fprintln(out, " ", describeWebhook(hook))
	}
}

func printKey(out io.Writer, key payments.Key) {
	if fmt.Fprintln(out, describeAPIKey(key)); key.Secret != "" {
		fmt.Fprintf(out, "The secret is shown only now:\n%s\n", key.Secret)
	}
}

func printWebhook(out io.Writer, hook payments.Webhook) {
	fmt.Fprintf(out, "%s\nIts requests are signed with this secret:\n%s\n", describeWebhook(hook), hook.Secret)
}

func printChanges(out io.Writer, log payments.AccountChanges) {
	for _, change := range log.Changes {
		words := []string{change.Created.UTC().Format(time.RFC3339), fmt.Sprintf("%q (%s)", change.By, change.ByKey), change.Action, change.Account}
		switch update := change.Update; {
		case change.Key != nil:
			words = append(words, describeAPIKey(*change.Key))
		case change.Webhook != nil:
			words = append(words, describeWebhook(*change.Webhook))
		case update != nil:
			if update.Suspended != nil {
				words = append(words, fmt.Sprint("suspended: ", *update.Suspended))
			}
			if update.Limits != nil {
				words = append(words, describeLimits(*update.Limits))
			}
		}
		fmt.Fprintln(out, strings.TrimSpace(strings.Join(words, "  ")))
	}
}

func describeAPIKey(key payments.Key) string {
	return fmt.Sprintf("%s %q%s%s: %s; %s", key.ID, key.Name, noteIf(key.InFile, "in the file"), noteIf(!key.Revoked.IsZero(), "revoked"),
		strings.Join(key.Scopes, ", "), describeLimits(key.Limits))
}

func describeWebhook(hook payments.Webhook) string {
	return fmt.Sprintf("webhook %s%s%s%s: %s", hook.Name, noteIf(hook.InFile, "in the file"), noteIf(hook.AllowPrivate, "may be private"),
		noteIf(hook.AllAccounts, "all accounts"), hook.URL)
}

func describeLimits(limits payments.Limits) string {
	var parts []string
	if limits.MaxAmount != nil {
		parts = append(parts, fmt.Sprint(limits.MaxAmount, " dollars at once"))
	}
	if limits.DailyAmount != nil {
		parts = append(parts, fmt.Sprint(limits.DailyAmount, " dollars a day"))
	}
	if limits.DailySponsoredGas != nil {
		parts = append(parts, fmt.Sprint(*limits.DailySponsoredGas, " gas a day"))
	}
	if len(parts) == 0 {
		return "no limits"
	}
	return "up to " + strings.Join(parts, ", ")
}

func noteIf(isSo bool, note string) string {
	if isSo {
		return " (" + note + ")"
	}
	return ""
}
