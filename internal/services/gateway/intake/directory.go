package intake

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

// declared is the accounts, keys and webhooks of a replica's file, in the form of those that the owner manages.
type declared struct {
	accounts map[string]*store.Account
	keys     map[string]*store.Key // by SHA256
	hasOwner bool
}

func declare(keys []APIKey, webhooks map[string][]payments.Webhook) *declared {
	d := &declared{accounts: map[string]*store.Account{}, keys: map[string]*store.Key{}}
	of := func(account string) *store.Account {
		name := store.NameOf(account)
		d.accounts[name] = cmp.Or(d.accounts[name], &store.Account{Name: name})
		return d.accounts[name]
	}
	of("")
	for _, table := range keys {
		hash, account := strings.ToLower(table.SHA256), of(table.Account)
		key := store.Key{Account: account.Name, SHA256: hash, Key: payments.Key{ID: keyID(hash), InFile: true, KeyRequest: table.request()}}
		d.keys[hash], account.Keys = &key, append(account.Keys, key)
		d.hasOwner = d.hasOwner || slices.Contains(table.Scopes, Owner)
	}
	for name, own := range webhooks {
		for _, hook := range own {
			hook.InFile, hook.AllowPrivate = true, true
			of(name).Webhooks = append(of(name).Webhooks, store.Webhook{Webhook: hook})
		}
	}
	return d
}

func keyID(hash string) string { return "key_" + HashSecret(hash)[:24] }

// directory is all accounts. What the owner has stored lies over what the file declares.
type directory struct {
	*store.Directory
	file *declared
}

func (s *Server) directory(ctx context.Context, age time.Duration) (directory, error) {
	stored, err := s.DB.Directory(ctx, age)
	return directory{stored, s.file}, err
}

func (d directory) key(hash string) *store.Key { return cmp.Or(d.Keys[hash], d.file.keys[hash]) }

// account returns nil if there is none. Its keys and webhooks may lack the file's, which show adds.
func (d directory) account(name string) *store.Account {
	return cmp.Or(d.Accounts[name], d.file.accounts[name])
}

// isUnconfirmed is false for a gateway that has no owner and never had a change, since it cannot have lost one.
func (d directory) isUnconfirmed() bool {
	return d.IsUnconfirmed && (d.file.hasOwner || d.Version != 0)
}

func (d directory) names() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(d.Accounts)), maps.Keys(d.file.accounts))
	slices.Sort(names)
	return slices.Compact(names)
}

// show returns an account together with what the file declares for it, and without secrets.
func (d *declared) show(account *store.Account) payments.ManagedAccount {
	shown := payments.ManagedAccount{
		Name: account.Name, Created: account.Created, Suspended: account.IsSuspended, Limits: account.Limits, Keys: []payments.Key{}, Webhooks: []payments.Webhook{},
	}
	for _, part := range slices.Compact([]*store.Account{account, cmp.Or(d.accounts[account.Name], account)}) {
		for _, key := range part.Keys {
			if !slices.ContainsFunc(shown.Keys, func(k payments.Key) bool { return k.ID == key.ID }) {
				shown.Keys = append(shown.Keys, key.Key)
			}
		}
		for _, hook := range part.Webhooks {
			hook.Secret = ""
			shown.Webhooks = append(shown.Webhooks, hook.Webhook)
		}
	}
	return shown
}

func noAccount(name string) *refusal {
	return refuse(payments.NotFound, "account", "there is no account %.80q", name)
}
