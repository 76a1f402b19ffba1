package payments

import (
	"time"

	"trestle.example/trestle/protocol"
)

// MainAccount is what the owner calls the company's own account. Its payments show no account.
const MainAccount = "main"

// AccountHeader names the account for which an owner's request acts.
const AccountHeader = "Trestle-Account"

// Limits bound an account or an API key, on all routes and replicas together. One that is nil does not apply.
type Limits struct {
	MaxAmount         *protocol.Amount `json:"max_amount,omitempty" doc:"Of one payment from the treasury."`
	DailyAmount       *protocol.Amount `json:"daily_amount,omitempty" doc:"From the treasury, in a day of UTC."`
	DailySponsoredGas *uint64          `json:"daily_sponsored_gas,omitempty" doc:"For customers' orders, in a day of UTC."`
}

// ManagedAccount is an account as the gateway's owner sees it.
type ManagedAccount struct {
	Name      string    `json:"name"`
	Created   time.Time `json:"created,omitzero" doc:"It is missing if the gateway's file made the account."`
	Suspended bool      `json:"suspended"`
	Limits    Limits    `json:"limits"`
	Keys      []Key     `json:"keys" nullable:"false"`
	Webhooks  []Webhook `json:"webhooks" nullable:"false"`
}

// ManagedAccounts is a part of the list of accounts, in the order of their names.
type ManagedAccounts struct {
	Accounts    []ManagedAccount `json:"accounts" nullable:"false"`
	Next        string           `json:"next,omitempty" doc:"The cursor of the next page, if there is one."`
	Version     int64            `json:"version" doc:"The number of the last change to any account, or 0."`
	Unconfirmed bool             `json:"unconfirmed" doc:"The database has lost data, so no API key works until the owner confirms this list."`
}

// AccountRequest makes an account.
type AccountRequest struct {
	Name   string `json:"name" doc:"Up to 64 small letters, digits, hyphens and underscores."`
	Limits Limits `json:"limits,omitzero"`
}

// AccountUpdate changes what it does not leave out.
type AccountUpdate struct {
	Suspended *bool   `json:"suspended,omitempty" doc:"A suspended account's keys are refused. Its accepted payments and its webhooks go on."`
	Limits    *Limits `json:"limits,omitempty" doc:"They replace all of the account's limits."`
}

// KeyRequest asks for an API key.
type KeyRequest struct {
	Name   string   `json:"name" doc:"An account's keys that share a name share their daily spending, so that one can replace another."`
	Scopes []string `json:"scopes" nullable:"false" doc:"Some of pay, sponsor, read and cancel. The account main may also have screen."`
	Limits Limits   `json:"limits,omitzero" doc:"They apply besides the account's."`
}

// Key is an API key.
type Key struct {
	ID string `json:"id"`
	KeyRequest
	InFile  bool      `json:"in_file,omitempty" doc:"The replica's file declares it."`
	Created time.Time `json:"created,omitzero"`
	Revoked time.Time `json:"revoked,omitzero"`
	Secret  string    `json:"secret,omitempty" doc:"Only the answer that issues the key has it."`
}

// WebhookRequest sets a webhook.
type WebhookRequest struct {
	URL          string `json:"url"`
	AllowPrivate bool   `json:"allow_private,omitempty" doc:"It may reach the gateway's own network, and other addresses that are not public."`
	AllAccounts  bool   `json:"all_accounts,omitempty" doc:"It gets every account's events. Only the account main may have this."`
	NewSecret    bool   `json:"new_secret,omitempty" doc:"Replaces the secret. For 24 hours, requests are signed with the old one too."`
}

// Webhook is a receiver of an account's events.
type Webhook struct {
	Name         string `json:"name"`
	URL          string `json:"url"`
	AllowPrivate bool   `json:"allow_private,omitempty"`
	AllAccounts  bool   `json:"all_accounts,omitempty"`
	InFile       bool   `json:"in_file,omitempty" doc:"The replica's file declares it, and only that can change it."`
	Secret       string `json:"secret,omitempty" doc:"Only the answer that sets the webhook has it."`
}

// Confirmation says that the owner has checked the list of accounts.
type Confirmation struct {
	Version int64 `json:"version" doc:"That of the list which was checked."`
}

// AccountChange is an entry of the log of changes.
type AccountChange struct {
	Number  int64     `json:"number" doc:"It is higher for each later change."`
	Created time.Time `json:"created"`
	By      string    `json:"by" doc:"The name of the owner's API key."`
	ByKey   string    `json:"by_key" doc:"That key's ID."`
	Action  string    `json:"action" enum:"account_created,account_updated,key_issued,key_revoked,webhook_set,webhook_removed,accounts_confirmed"`
	Account string    `json:"account,omitempty"`
	// One of these says what it did. None has a secret.
	Update  *AccountUpdate `json:"update,omitempty"`
	Key     *Key           `json:"key,omitempty"`
	Webhook *Webhook       `json:"webhook,omitempty"`
}

// AccountChanges is a part of the log. The oldest is first.
type AccountChanges struct {
	Changes []AccountChange `json:"changes" nullable:"false"`
}
