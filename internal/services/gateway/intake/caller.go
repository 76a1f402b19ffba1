package intake

import (
	"context"
	"slices"

	"trestle.example/trestle/client/payments"
)

// Caller is who makes a request.
type Caller struct {
	// APIKey has the Account that the request acts for, which is "" for the company's own.
	APIKey
}

type callerKey struct{}

func callerOf(ctx context.Context) *Caller { return ctx.Value(callerKey{}).(*Caller) }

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
	if slices.ContainsFunc(scopes, func(scope Scope) bool { return slices.Contains(c.Scopes, scope) }) {
		return nil
	}
	return refuse(payments.Forbidden, "", "the API key %q does not have the scope %q", c.Name, scopes[0])
}
