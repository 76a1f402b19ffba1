package intake

import (
	"cmp"
	"context"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/outbound"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	mostWebhooks, maxURLBytes = 16, 2_000
	oldSecretLife             = 24 * time.Hour
)

// OfWebhook is the input that names a webhook.
type OfWebhook struct {
	Repeatable
	OfAccount
	Name string `path:"name" maxLength:"100"`
}

type webhookInput struct {
	OfWebhook
	RawBody []byte
}

func (s *Server) setWebhook(ctx context.Context, input *webhookInput) (none payments.Webhook, _ error) {
	var request payments.WebhookRequest
	if refused := decode(input.RawBody, &request, strictly); refused != nil {
		return none, refused
	} else if refused := cmp.Or(s.checkUndeclared(input.OfWebhook), checkName(input.Name), checkWebhook(input.Account, request)); refused != nil {
		return none, refused
	}
	after, err := s.edit(ctx, input.Repeatable, "webhook_set", input.Account, func(account *store.Account, entry *payments.AccountChange) *refusal {
		at := indexOfWebhook(account.Webhooks, input.Name)
		if at < 0 && len(account.Webhooks) == mostWebhooks {
			return invalid("", "an account may have %d webhooks, so remove one first", mostWebhooks)
		} else if at < 0 {
			at, account.Webhooks = len(account.Webhooks), append(account.Webhooks, store.Webhook{})
		}
		hook := &account.Webhooks[at]
		if hook.Secret == "" || request.NewSecret {
			hook.Secret, hook.OldSecret, hook.OldUntil = webhook.NewSecret(), hook.Secret, entry.Created.Add(oldSecretLife)
		}
		secret := hook.Secret
		entry.Webhook = &payments.Webhook{Name: input.Name, URL: request.URL, AllowPrivate: request.AllowPrivate, AllAccounts: request.AllAccounts}
		hook.Webhook = *entry.Webhook
		hook.Secret = secret
		return nil
	}, input.Name, request)
	if at := indexOfWebhook(after.Webhooks, input.Name); err == nil && at >= 0 {
		return after.Webhooks[at].Webhook, nil
	}
	return none, cmp.Or(err, error(refuse(payments.NotFound, "name", "this request has set the webhook, which has since been removed")))
}

func (s *Server) removeWebhook(ctx context.Context, input *OfWebhook) (payments.ManagedAccount, error) {
	after, err := s.edit(ctx, input.Repeatable, "webhook_removed", input.Account, func(account *store.Account, entry *payments.AccountChange) *refusal {
		at := indexOfWebhook(account.Webhooks, input.Name)
		if at < 0 {
			return cmp.Or(s.checkUndeclared(*input), refuse(payments.NotFound, "name", "the account %q has no such webhook", input.Account))
		}
		entry.Webhook = new(account.Webhooks[at].Webhook)
		entry.Webhook.Secret, account.Webhooks = "", slices.Delete(account.Webhooks, at, at+1)
		return nil
	}, input.Name)
	return s.file.show(&after.Account), err
}

func indexOfWebhook(hooks []store.Webhook, name string) int {
	return slices.IndexFunc(hooks, func(w store.Webhook) bool { return w.Name == name })
}

func (s *Server) checkUndeclared(input OfWebhook) *refusal {
	if account := s.file.accounts[input.Account]; account != nil && indexOfWebhook(account.Webhooks, input.Name) >= 0 {
		return invalid("name", "the gateway's file has this webhook, so change it there")
	}
	return nil
}

// checkWebhook refuses what is plainly private, so that the owner hears of it. The guard is that of each connection.
func checkWebhook(account string, request payments.WebhookRequest) *refusal {
	parsed, err := url.Parse(request.URL)
	if err != nil || len(request.URL) > maxURLBytes || !webhook.IsURL(request.URL) || parsed.Hostname() == "" {
		return invalid("url", "it must be an http or https URL of up to %d bytes", maxURLBytes)
	}
	address, err := netip.ParseAddr(parsed.Hostname())
	isPrivate := err == nil && !outbound.IsPublic(address) || strings.EqualFold(strings.TrimSuffix(parsed.Hostname(), "."), "localhost")
	switch {
	case isPrivate && !request.AllowPrivate:
		return invalid("url", "%s is not a public address; set allow_private if the gateway may send there", parsed.Hostname())
	case request.AllAccounts && account != payments.MainAccount:
		return invalid("all_accounts", "only a webhook of the account %s may get other accounts' events", payments.MainAccount)
	}
	return nil
}
