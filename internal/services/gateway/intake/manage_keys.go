package intake

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"slices"
	"strings"
	"unicode"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

// mostKeys bounds an account's issued keys. Revoked ones make way for new ones, and stay in the log.
const mostKeys = 100

type keyInput struct {
	Repeatable
	OfAccount
	ID string `path:"id" maxLength:"100"`
}

// issuedSecret lets a repeated request get the same secret, though none is stored. It takes both the database and the owner's secret.
func issuedSecret(owner *Caller, salt string) string {
	mac := hmac.New(sha256.New, []byte(owner.secret))
	mac.Write([]byte(salt))
	return secretPrefix + base32.StdEncoding.EncodeToString(mac.Sum(nil)[:20])
}

func (s *Server) issueKey(ctx context.Context, input *accountChangeInput) (none payments.Key, _ error) {
	var request payments.KeyRequest
	if refused := decode(input.RawBody, &request, strictly); refused != nil {
		return none, refused
	} else if refused := checkKeyRequest(input.Account, request); refused != nil {
		return none, refused
	}
	after, err := s.edit(ctx, input.Repeatable, "key_issued", input.Account, func(account *store.Account, entry *payments.AccountChange) *refusal {
		granted, inFile := request, cmp.Or(s.file.accounts[input.Account], new(store.Account)).Keys
		granted.Limits = withLimitsOfName(request, slices.Concat(inFile, account.Keys))
		if issued := slices.DeleteFunc(slices.Clone(account.Keys), func(k store.Key) bool { return k.InFile }); len(issued) >= mostKeys {
			revoked := slices.IndexFunc(account.Keys, func(k store.Key) bool { return !k.InFile && !k.Revoked.IsZero() })
			if revoked < 0 {
				return invalid("", "an account may have %d keys, so revoke one first", mostKeys)
			}
			account.Keys = slices.Delete(account.Keys, revoked, revoked+1)
		}
		key := store.Key{Account: input.Account, Salt: rand.Text()}
		key.SHA256 = HashSecret(issuedSecret(callerOf(ctx), key.Salt))
		key.Key = payments.Key{ID: keyID(key.SHA256), KeyRequest: granted, Created: entry.Created}
		account.Keys, entry.Key = append(account.Keys, key), &key.Key
		return nil
	}, request)
	if err != nil {
		return none, err
	}
	at := indexOfKey(after.Keys, after.Change.Key.ID)
	if at < 0 {
		return none, refuse(payments.NotFound, "", "this request has issued %s, which has since been revoked", after.Change.Key.ID)
	}
	key := after.Keys[at]
	key.Secret = issuedSecret(callerOf(ctx), key.Salt)
	return key.Key, nil
}

// withLimitsOfName takes each limit that a request leaves out from the last key of its name.
//
// SECURITY: replacing a secret would otherwise drop the key's limits.
func withLimitsOfName(request payments.KeyRequest, earlier []store.Key) payments.Limits {
	for _, key := range slices.Backward(earlier) {
		if own, old := request.Limits, key.Limits; key.Name == request.Name {
			return payments.Limits{
				MaxAmount: cmp.Or(own.MaxAmount, old.MaxAmount), DailyAmount: cmp.Or(own.DailyAmount, old.DailyAmount),
				DailySponsoredGas: cmp.Or(own.DailySponsoredGas, old.DailySponsoredGas),
			}
		}
	}
	return request.Limits
}

func (s *Server) revokeKey(ctx context.Context, input *keyInput) (payments.Key, error) {
	after, err := s.edit(ctx, input.Repeatable, "key_revoked", input.Account, func(account *store.Account, entry *payments.AccountChange) *refusal {
		at, inFile := indexOfKey(account.Keys, input.ID), cmp.Or(s.file.accounts[input.Account], new(store.Account)).Keys
		if declared := indexOfKey(inFile, input.ID); at < 0 && declared >= 0 {
			at, account.Keys = len(account.Keys), append(account.Keys, inFile[declared])
		} else if at < 0 {
			return refuse(payments.NotFound, "id", "the account %q has no such key", input.Account)
		}
		key := &account.Keys[at]
		if slices.Contains(key.Scopes, string(Owner)) { // SECURITY: a restore would bring it back, and it could then confirm itself.
			return invalid("id", "it is an owner's key, so remove it from every replica's file, and restart them")
		}
		key.Revoked, entry.Key = cmp.Or(key.Revoked, entry.Created), &key.Key
		return nil
	}, input.ID)
	return *cmp.Or(after.Change.Key, new(payments.Key)), err
}

func indexOfKey(keys []store.Key, id string) int {
	return slices.IndexFunc(keys, func(k store.Key) bool { return k.ID == id })
}

func checkKeyRequest(account string, request payments.KeyRequest) *refusal {
	allowed := slices.DeleteFunc(slices.Clone(Scopes), func(scope Scope) bool { return scope == Screen && account != payments.MainAccount })
	switch name := request.Name; {
	case name == "" || len(name) > 100 || name[0] == '[' || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return invalid("name", "it needs 1 to 100 bytes of printable text, which may not begin with [")
	case slices.Contains(request.Scopes, string(Owner)):
		return invalid("scopes", "only the gateway's file can have an owner's key; make one with `trestle gateway api-key`")
	case len(request.Scopes) == 0 || len(request.Scopes) > len(allowed) ||
		slices.ContainsFunc(request.Scopes, func(scope string) bool { return !slices.Contains(allowed, Scope(scope)) }):
		return invalid("scopes", "it must list some of %q", allowed)
	}
	return checkLimits(request.Limits)
}
