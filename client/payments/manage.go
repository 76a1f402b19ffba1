package payments

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strconv"
)

// The methods in this file need an API key with the scope owner.

// change makes one change, however often its request is repeated.
func change[Answer any](ctx context.Context, c *Client, method, path string, body any) (Answer, error) {
	return call[Answer](ctx, c, outgoing{method: method, path: path, idempotencyKey: rand.Text(), body: body})
}

func accountPath(name string) string { return "/v1/accounts/" + url.PathEscape(name) }

// CreateAccount makes an account that has no key yet. The error is AlreadyExists if the name is taken.
func (c *Client) CreateAccount(ctx context.Context, request AccountRequest) (ManagedAccount, error) {
	return change[ManagedAccount](ctx, c, http.MethodPost, "/v1/accounts", request)
}

// UpdateAccount suspends or resumes an account, or sets its limits.
func (c *Client) UpdateAccount(ctx context.Context, name string, update AccountUpdate) (ManagedAccount, error) {
	return change[ManagedAccount](ctx, c, http.MethodPost, accountPath(name), update)
}

// GetAccount returns an account with its keys and webhooks.
func (c *Client) GetAccount(ctx context.Context, name string) (ManagedAccount, error) {
	return call[ManagedAccount](ctx, c, outgoing{method: http.MethodGet, path: accountPath(name)})
}

// ListAccounts returns up to 100 accounts. The cursor is empty, or the Next of the page before.
func (c *Client) ListAccounts(ctx context.Context, cursor string) (ManagedAccounts, error) {
	query := url.Values{"limit": {"100"}}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	return call[ManagedAccounts](ctx, c, outgoing{method: http.MethodGet, path: "/v1/accounts?" + query.Encode()})
}

// IssueKey returns a new API key with its Secret, which the gateway does not keep.
func (c *Client) IssueKey(ctx context.Context, account string, request KeyRequest) (Key, error) {
	return change[Key](ctx, c, http.MethodPost, accountPath(account)+"/keys", request)
}

// RevokeKey ends the API key that has an ID.
func (c *Client) RevokeKey(ctx context.Context, account, id string) (Key, error) {
	return change[Key](ctx, c, http.MethodPost, accountPath(account)+"/keys/"+url.PathEscape(id)+"/revoke", nil)
}

// SetWebhook adds or changes an account's webhook, and returns it with its Secret. A new one gets the events from now on.
func (c *Client) SetWebhook(ctx context.Context, account, name string, request WebhookRequest) (Webhook, error) {
	return change[Webhook](ctx, c, http.MethodPut, accountPath(account)+"/webhooks/"+url.PathEscape(name), request)
}

// RemoveWebhook drops a webhook, with the events that it has yet to receive. It returns what is left of the account.
func (c *Client) RemoveWebhook(ctx context.Context, account, name string) (ManagedAccount, error) {
	return change[ManagedAccount](ctx, c, http.MethodDelete, accountPath(account)+"/webhooks/"+url.PathEscape(name), nil)
}

// ConfirmAccounts lets API keys work again after a recovery. The error is ListChanged unless the version is that of the present list.
func (c *Client) ConfirmAccounts(ctx context.Context, version int64) (AccountChange, error) {
	return change[AccountChange](ctx, c, http.MethodPost, "/v1/account-confirmations", Confirmation{Version: version})
}

// AccountChanges returns up to 1,000 of the changes after the one with that Number. An empty name selects all accounts.
func (c *Client) AccountChanges(ctx context.Context, account string, after int64) ([]AccountChange, error) {
	query := url.Values{"limit": {"1000"}, "after": {strconv.FormatInt(after, 10)}}
	if account != "" {
		query.Set("account", account)
	}
	answer, err := call[AccountChanges](ctx, c, outgoing{method: http.MethodGet, path: "/v1/account-changes?" + query.Encode()})
	return answer.Changes, err
}
