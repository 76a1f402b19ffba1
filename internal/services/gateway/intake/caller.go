package intake

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

// obeyWithin is the age of the oldest list of accounts by which a request is judged.
const obeyWithin = time.Second

// Caller is who makes a request.
type Caller struct {
	// APIKey has the Account that the request acts for, which is "" for the company's own.
	APIKey
	credentials
	// ownAccount is the key's, whichever it acts for.
	ownAccount    string
	accountLimits payments.Limits
	// isUnconfirmed means that it is the owner, and may only manage accounts until it has confirmed them.
	isUnconfirmed bool
	server        *Server
	// all is the list of accounts by which it was identified.
	all directory
}

// credentials are what a request says of its caller.
type credentials struct{ secret, actsFor string }

func credentialsOf(r *http.Request) credentials {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return credentials{}
	}
	return credentials{strings.TrimSpace(secret), strings.Join(r.Header.Values(payments.AccountHeader), ", ")}
}

type callerKey struct{}

func callerOf(ctx context.Context) *Caller { return ctx.Value(callerKey{}).(*Caller) }

func withCaller(ctx context.Context, c *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// IsOwner reports whether the caller sees every account, and manages them.
func (c *Caller) IsOwner() bool { return slices.Contains(c.Scopes, Owner) }

// Visible returns the only account whose data the caller may see or change, or nil if that is all of them.
func (c *Caller) Visible() *string {
	if c.IsOwner() {
		return nil
	}
	return &c.Account
}

// require refuses a caller that has none of some scopes.
func (c *Caller) require(scopes ...Scope) *refusal {
	if slices.ContainsFunc(scopes, func(scope Scope) bool { return slices.Contains(c.Scopes, scope) || scope == Read && c.IsOwner() }) {
		return nil
	}
	return refuse(payments.Forbidden, "", "the API key %q does not have the scope %q", c.Name, scopes[0])
}

var (
	unauthorized = refuse(payments.Unauthorized, "", "send a valid API key, in the header Authorization: Bearer KEY")
	notTheOwner  = refuse(payments.Forbidden, "", "only the owner's API key may name another account in %s", payments.AccountHeader)
	unconfirmed  = refuse(payments.NeedsRecovery, "", "the database has lost data, so no API key works until the gateway's owner has run `trestle gateway accounts confirm`")
)

// identify looks up a hash, so its timing says nothing about a secret.
func (s *Server) identify(ctx context.Context, given credentials) (*Caller, *refusal) {
	if given.secret == "" {
		return nil, unauthorized
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	caller, refused := s.identifyWithin(ctx, given, obeyWithin)
	if refused != nil && refused != notTheOwner && refused.Code != payments.Unavailable { // The owner may have allowed it a moment ago.
		return s.identifyWithin(ctx, given, 0)
	}
	return caller, refused
}

func (s *Server) identifyWithin(ctx context.Context, given credentials, age time.Duration) (*Caller, *refusal) {
	all, err := s.directory(ctx, age)
	if err != nil {
		return nil, s.explain(err)
	}
	key := all.key(HashSecret(given.secret))
	if key == nil || !key.Revoked.IsZero() {
		return nil, unauthorized
	}
	c := &Caller{APIKey: apiKeyOf(key), credentials: given, ownAccount: store.AccountNamed(key.Account), isUnconfirmed: all.isUnconfirmed(), server: s, all: all}
	account := all.account(cmp.Or(given.actsFor, key.Account))
	switch {
	case c.isUnconfirmed && !c.IsOwner():
		return nil, unconfirmed
	case !c.IsOwner() && cmp.Or(given.actsFor, key.Account) != key.Account:
		return nil, notTheOwner
	case account == nil: // SECURITY: this must not be final, since another replica's file may declare the account.
		return nil, refuse(payments.Forbidden, "account", "%s", noAccount(given.actsFor).Message)
	case account.IsSuspended && !c.IsOwner():
		return nil, refuse(payments.Forbidden, "", "the account %q is suspended", account.Name)
	case c.IsOwner() && given.actsFor != "":
		c.Scopes = append(slices.DeleteFunc(c.Scopes, func(scope Scope) bool { return scope == Owner || scope == Screen || scope == Read }), Read)
	}
	c.Account, c.accountLimits = store.AccountNamed(account.Name), account.Limits
	return c, nil
}

// admitCaller identifies a caller again, since its key may have been revoked while its body was read.
func (s *Server) admitCaller(ctx context.Context, isManaging bool) (_ *Caller, refused *refusal) {
	caller := callerOf(ctx)
	if caller != publicCaller {
		caller, refused = s.identify(ctx, caller.credentials)
	}
	if refused != nil || isManaging {
		return caller, refused
	} else if err := s.checkAnyOpen(); err != nil {
		return nil, s.explain(err)
	} else if caller.isUnconfirmed {
		return nil, unconfirmed
	}
	return caller, nil
}
