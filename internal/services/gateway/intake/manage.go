package intake

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
)

// Repeatable is the input that all of the owner's changes have. It is exported for huma.
type Repeatable struct {
	Key string `header:"Idempotency-Key" doc:"With one, the change is made once, however often its request is repeated."`
}

// OfAccount is the input that names an account.
type OfAccount struct {
	Account string `path:"account" maxLength:"100" doc:"The company's own is main."`
}

type (
	changeInput struct {
		Repeatable
		RawBody []byte
	}
	accountChangeInput struct {
		Repeatable
		OfAccount
		RawBody []byte
	}
	accountsInput struct {
		Limit  int    `query:"limit" minimum:"1" maximum:"100" default:"25"`
		Cursor string `query:"cursor" maxLength:"100" doc:"The next of the page before."`
	}
	logInput struct {
		Account string `query:"account" maxLength:"100" doc:"Without it, the changes of all accounts are listed."`
		After   int64  `query:"after" minimum:"0" doc:"The number of the last change that you have."`
		Limit   int    `query:"limit" minimum:"1" maximum:"1000" default:"25"`
	}
)

func (s *Server) registerManagement(api huma.API) {
	const account, hook = "/v1/accounts/{account}", "/v1/accounts/{account}/webhooks/{name}"
	manage[payments.AccountRequest](s, api, operation(api, "createAccount", http.MethodPost, "/v1/accounts", "Make an account"), s.createAccount)
	handle(s, api, operation(api, "listAccounts", http.MethodGet, "/v1/accounts", "All accounts, with their keys and webhooks"), s.listAccounts, Owner)
	handle(s, api, operation(api, "getManagedAccount", http.MethodGet, account, "One account, with its keys and webhooks"), s.getAccount, Owner)
	manage[payments.AccountUpdate](s, api, operation(api, "updateAccount", http.MethodPost, account, "Suspend or resume an account, or set its limits"), s.updateAccount)
	manage[payments.KeyRequest](s, api, operation(api, "issueKey", http.MethodPost, account+"/keys", "Make an API key"), s.issueKey)
	handle(s, api, operation(api, "revokeKey", http.MethodPost, account+"/keys/{id}/revoke", "End an API key"), s.revokeKey, Owner)
	manage[payments.WebhookRequest](s, api, operation(api, "setWebhook", http.MethodPut, hook, "Add or change a webhook"), s.setWebhook)
	handle(s, api, operation(api, "removeWebhook", http.MethodDelete, hook, "Remove a webhook"), s.removeWebhook, Owner)
	manage[payments.Confirmation](s, api, operation(api, "confirmAccounts", http.MethodPost, "/v1/account-confirmations", "Let API keys work again after a recovery"), s.confirm)
	handle(s, api, operation(api, "listAccountChanges", http.MethodGet, "/v1/account-changes", "Who changed which account, oldest first"), s.listChanges, Owner)
}

// manage adds an operation of the owner's that has a body.
func manage[Request, Input, Body any](s *Server, api huma.API, op huma.Operation, answer func(context.Context, *Input) (Body, error)) {
	op.MaxBodyBytes = maxOneBytes
	handle(s, api, op, answer, Owner)
	path := api.OpenAPI().Paths[op.Path]
	cmp.Or(path.Put, path.Post).RequestBody.Content = httpapi.JSONOf[Request](api)
}

// editOf describes a change. Its idempotency key is the owner's key's own, and stands for the action, the account and some request.
func editOf(ctx context.Context, input Repeatable, action, account string, request ...any) (store.Edit, *refusal) {
	owner := callerOf(ctx)
	edit := store.Edit{AccountChange: payments.AccountChange{By: owner.Name, ByKey: keyID(owner.SHA256), Action: action, Account: account}}
	if input.Key == "" {
		return edit, nil
	} else if wrong, is := errors.AsType[*payments.Error](payments.CheckKey(input.Key)); is {
		return edit, (*refusal)(wrong)
	}
	edit.Request, edit.Digest = HashSecret(edit.ByKey+input.Key), HashSecret(string(must.Get(json.Marshal([]any{action, account, request}))))
	return edit, nil
}

// applier changes an account that exists, and completes the entry of the log.
type applier = func(*store.Account, *payments.AccountChange) *refusal

const accountCreated = "account_created"

// edit makes a change, which this replica obeys by the time that it returns.
func (s *Server) edit(ctx context.Context, input Repeatable, action, name string, apply applier, request ...any) (store.Edited, error) {
	edit, refused := editOf(ctx, input, action, name, request...)
	if refused != nil {
		return store.Edited{}, refused
	}
	after, err := s.DB.EditAccount(ctx, edit, func(account *store.Account, entry *payments.AccountChange) error {
		switch exists := account.Name != "" || s.file.accounts[name] != nil; {
		case exists && action == accountCreated:
			return refuse(payments.AlreadyExists, "name", "there is an account %q already", name)
		case !exists && action != accountCreated:
			return noAccount(name)
		}
		if refused := apply(account, entry); refused != nil {
			return refused
		}
		return nil
	})
	return after, s.afterEdit(ctx, after.Change, err)
}

func (s *Server) afterEdit(ctx context.Context, entry payments.AccountChange, err error) error {
	if err == nil {
		log := s.Log.With("number", entry.Number, "action", entry.Action, "account", entry.Account, "by", entry.By)
		switch { // After a restore, the owner makes the change again from this line.
		case entry.Key != nil:
			log = log.With("key", entry.Key.ID)
		case entry.Webhook != nil:
			log = log.With("webhook", entry.Webhook.Name) // Its URL may have a password.
		case entry.Update != nil:
			log = log.With("update", string(must.Get(json.Marshal(entry.Update))))
		}
		log.Info("the owner has changed the accounts")
		_, _ = s.directory(ctx, 0) // If this fails, so does the next request's.
	}
	return err
}

func (s *Server) createAccount(ctx context.Context, input *changeInput) (none payments.ManagedAccount, _ error) {
	var request payments.AccountRequest
	if refused := decode(input.RawBody, &request, strictly); refused != nil {
		return none, refused
	} else if refused := cmp.Or(checkName(request.Name), checkLimits(request.Limits)); refused != nil {
		return none, refused
	}
	after, err := s.edit(ctx, input.Repeatable, accountCreated, request.Name, func(account *store.Account, entry *payments.AccountChange) *refusal {
		account.Created, account.Limits, entry.Update = entry.Created, request.Limits, &payments.AccountUpdate{Limits: &request.Limits}
		return nil
	}, request)
	return s.file.show(&after.Account), err
}

func (s *Server) updateAccount(ctx context.Context, input *accountChangeInput) (none payments.ManagedAccount, _ error) {
	var update payments.AccountUpdate
	if refused := decode(input.RawBody, &update, strictly); refused != nil {
		return none, refused
	} else if refused := checkLimits(*cmp.Or(update.Limits, new(payments.Limits))); refused != nil {
		return none, refused
	} else if update == (payments.AccountUpdate{}) {
		return none, invalid("", "it needs suspended, limits or both")
	}
	after, err := s.edit(ctx, input.Repeatable, "account_updated", input.Account, func(account *store.Account, entry *payments.AccountChange) *refusal {
		account.IsSuspended, account.Limits, entry.Update = *cmp.Or(update.Suspended, &account.IsSuspended), *cmp.Or(update.Limits, &account.Limits), &update
		return nil
	}, update)
	return s.file.show(&after.Account), err
}

func (s *Server) confirm(ctx context.Context, input *changeInput) (none payments.AccountChange, _ error) {
	var request payments.Confirmation
	if refused := decode(input.RawBody, &request, strictly); refused != nil {
		return none, refused
	}
	edit, refused := editOf(ctx, input.Repeatable, "accounts_confirmed", "", request)
	if refused != nil {
		return none, refused
	}
	entry, err := s.DB.ConfirmDirectory(ctx, edit, request.Version)
	if errors.Is(err, store.ErrListChanged) {
		return none, refuse(payments.ListChanged, "version", "%v", err)
	}
	return entry, s.afterEdit(ctx, entry, err)
}

func (s *Server) getAccount(ctx context.Context, input *OfAccount) (none payments.ManagedAccount, _ error) {
	all, err := s.directory(ctx, 0)
	if err != nil {
		return none, err
	} else if account := all.account(input.Account); account != nil {
		return s.file.show(account), nil
	}
	return none, noAccount(input.Account)
}

func (s *Server) listAccounts(ctx context.Context, input *accountsInput) (page payments.ManagedAccounts, _ error) {
	all, err := s.directory(ctx, 0)
	if err != nil {
		return page, err
	}
	page = payments.ManagedAccounts{Accounts: []payments.ManagedAccount{}, Version: all.Version, Unconfirmed: all.isUnconfirmed()}
	names := slices.DeleteFunc(all.names(), func(name string) bool { return name <= input.Cursor })
	if len(names) > input.Limit {
		names, page.Next = names[:input.Limit], names[input.Limit-1]
	}
	for _, name := range names {
		page.Accounts = append(page.Accounts, s.file.show(all.account(name)))
	}
	return page, nil
}

func (s *Server) listChanges(ctx context.Context, input *logInput) (payments.AccountChanges, error) {
	changes, err := s.DB.DirectoryLog(ctx, input.Account, input.After, input.Limit)
	return payments.AccountChanges{Changes: changes}, err
}

func checkName(name string) *refusal {
	if name == "" || !accountName.MatchString(name) {
		return invalid("name", "it needs 1 to 64 small letters, digits, hyphens and underscores")
	}
	return nil
}

func checkLimits(limits payments.Limits) *refusal {
	const noZero = "a limit must be above 0; leave it out to have none"
	switch {
	case isZero(limits.MaxAmount):
		return invalid("limits.max_amount", noZero)
	case isZero(limits.DailyAmount):
		return invalid("limits.daily_amount", noZero)
	case isZero(limits.DailySponsoredGas):
		return invalid("limits.daily_sponsored_gas", noZero)
	}
	return nil
}
