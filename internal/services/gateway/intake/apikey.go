// Package intake is the gateway's HTTP API. It checks requests and stores them, and makes no request to a ledger.
package intake

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// Scope is something that an API key may do.
type Scope string

// The scopes.
const (
	Pay     Scope = "pay"     // pay from the treasury
	Sponsor Scope = "sponsor" // submit a customer's signed order
	Read    Scope = "read"
	Cancel  Scope = "cancel"
	Screen  Scope = "screen" // post screening decisions
	Owner   Scope = "owner"  // see and manage every account
)

// Scopes lists all but Owner.
var Scopes = []Scope{Pay, Sponsor, Read, Cancel, Screen}

// APIKey is an [[api_key]] table. A limit that is nil does not apply.
type APIKey struct {
	// Name is the name under which the key's spending is counted. Two keys may share one, so that a secret can be replaced without
	// an outage.
	Name string `toml:"name"`
	// SHA256 is the hash of the secret, in hex. `trestle gateway api-key` makes both.
	SHA256 string `toml:"sha256"`
	// Scopes are what the key may do: "pay" from the treasury, "sponsor" customers' orders, "read", "cancel", "screen", and manage
	// accounts as the "owner".
	Scopes []Scope `toml:"scopes"`
	// Account is the only account whose payments the key can make or see. A key without one is the company's own.
	Account string `toml:"account,omitempty"`

	// MaxAmount is the largest payment from the treasury.
	MaxAmount *protocol.Amount `toml:"max_amount,omitempty"`
	// DailyAmount is the most that the key pays from the treasury in a day of UTC.
	DailyAmount *protocol.Amount `toml:"daily_amount,omitempty"`
	// DailySponsoredGas is the most gas that the key sponsors in a day. Each order counts at the most that its kind can use.
	DailySponsoredGas *uint64 `toml:"daily_sponsored_gas,omitempty"`
}

const secretPrefix = "trestle_"

// NewAPIKey returns a random secret, and the table that accepts it.
func NewAPIKey(name string, scopes ...Scope) (secret string, key APIKey) {
	secret = secretPrefix + rand.Text()
	return secret, APIKey{Name: name, SHA256: HashSecret(secret), Scopes: scopes}
}

// HashSecret returns an APIKey's SHA256. A secret has 128 random bits, so it needs no slow hash.
func HashSecret(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// Validate implements configfile.Validator.
func (k APIKey) Validate() error {
	if k.Name == "" {
		return errors.New("it needs a name")
	}
	if sum, err := hex.DecodeString(k.SHA256); err != nil || len(sum) != sha256.Size {
		return errors.New("sha256 must be the 64 hexadecimal digits that `trestle gateway api-key` prints, and not the secret")
	}
	if len(k.Scopes) == 0 || slices.ContainsFunc(k.Scopes, func(s Scope) bool { return s != Owner && !slices.Contains(Scopes, s) }) {
		return fmt.Errorf("its scopes are %q, and must be some of %q", k.Scopes, Scopes)
	}
	if err := CheckAccount(k.Account); err != nil {
		return err
	} else if k.Account != "" && (slices.Contains(k.Scopes, Screen) || slices.Contains(k.Scopes, Owner)) {
		return fmt.Errorf("only a key that has no account may have the scope %q or %q", Screen, Owner)
	}
	if isZero(k.MaxAmount) || isZero(k.DailyAmount) || isZero(k.DailySponsoredGas) {
		return errors.New("a limit must be above 0: leave it out to have none, or remove the scope to allow nothing")
	}
	return nil
}

var accountName = regexp.MustCompile(`^[a-z0-9_-]{0,64}$`)

// CheckAccount refuses what cannot name an account. Two spellings of one name would be two accounts.
func CheckAccount(name string) error {
	if name == payments.MainAccount {
		return fmt.Errorf("%q is the company's own account, so leave account out", name)
	} else if !accountName.MatchString(name) {
		return fmt.Errorf("%.80q cannot name an account: use up to 64 small letters, digits, hyphens and underscores", name)
	}
	return nil
}

// Limits returns the key's name and limits, as the API shows them.
func (k APIKey) Limits() payments.APIKey {
	return payments.APIKey{Name: k.Name, Account: k.Account, MaxAmount: orZero(k.MaxAmount), DailyAmount: orZero(k.DailyAmount), DailySponsoredGas: orZero(k.DailySponsoredGas)}
}

func (k APIKey) request() payments.KeyRequest {
	request := payments.KeyRequest{Name: k.Name, Limits: payments.Limits{MaxAmount: k.MaxAmount, DailyAmount: k.DailyAmount, DailySponsoredGas: k.DailySponsoredGas}}
	for _, scope := range k.Scopes {
		request.Scopes = append(request.Scopes, string(scope))
	}
	return request
}

func apiKeyOf(key *store.Key) APIKey {
	k := APIKey{Name: key.Name, SHA256: key.SHA256, MaxAmount: key.Limits.MaxAmount, DailyAmount: key.Limits.DailyAmount, DailySponsoredGas: key.Limits.DailySponsoredGas}
	for _, scope := range key.Scopes {
		k.Scopes = append(k.Scopes, Scope(scope))
	}
	return k
}

func isZero[T ~uint64](limit *T) bool { return limit != nil && *limit == 0 }

// orZero returns a limit as the store and the API have it.
func orZero[T ~uint64](limit *T) T {
	if limit == nil {
		return 0
	}
	return *limit
}
