package store

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strconv"
	"strings"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
)

// ID names an idempotency key, or the payment that has one. A key's ID and its payment's ShownID share their first half.
type ID [16]byte

// IDOf returns the ID of an idempotency key of the account that has no name.
func IDOf(key string) ID { return IDIn("", key) }

// IDIn returns the ID of an account's idempotency key. Accounts share no key, so nothing that is stored or logged by ID needs the account.
func IDIn(account, key string) ID {
	prefix := "trestle payment "
	if account != "" {
		prefix = "trestle account " + strconv.Quote(account)
	}
	sum := sha256.Sum256([]byte(prefix + key))
	return ID(sum[:])
}

// KeyID returns the ID of a payment's key.
func KeyID(p payments.Payment) ID { return IDIn(p.Account, p.IdempotencyKey) }

// accountMark is what a slot has of an account's name. Only the account without one has 0.
func accountMark(account string) uint64 { return uint64(shortOfText(account)) & (1<<21 - 1) }

// ShownID is the ID that callers see. It depends on the key and the request alone, so it outlives the database.
//
// SECURITY: a database can lose a key without a trace. Another request under that key must not get the lost payment's ID.
func (p Payment) ShownID() ID {
	id := p.ID
	if p.HasOwnID {
		sum := sha256.Sum256(slices.Concat(id[:], p.canonical()))
		copy(id[len(id)/2:], sum[:])
	}
	return id
}

func (p Payment) isNamed(id ID) bool { return p.ID == id || p.ShownID() == id }

const idPrefix = "pay_"

func (id ID) String() string { return idPrefix + hex.EncodeToString(id[:]) }

// ParseID reads the form that String writes. It returns ErrNotFound for any other text.
func ParseID(text string) (id ID, err error) {
	raw, _ := hex.DecodeString(strings.TrimPrefix(text, idPrefix)) // The comparison finds any error.
	if copy(id[:], raw); id.String() != text {
		return ID{}, ErrNotFound
	}
	return id, nil
}

// OfIssued turns the ErrNotFound of an ID that a caller brings into ErrUnknown.
//
// SECURITY: a restore can lose a payment without a trace, so no database can tell that an ID was never issued.
func OfIssued(err error) error {
	if errors.Is(err, ErrNotFound) {
		return ErrUnknown
	}
	return err
}

// Tag is the first part of the ID that goes on the ledger.
func (id ID) Tag() reads.Tag { return reads.Tag(id[:]) }

// Tail is the second part. It is never zero.
func (id ID) Tail() reads.Tag { return reads.Tag{id[4], id[5], id[6], id[7] | 1} }

// LoggedTail is zero for a payment that has its key's ID. That is how a recovery knows to give it the same one again.
func (p Payment) LoggedTail() reads.Tag {
	if !p.HasOwnID {
		return reads.Tag{}
	}
	return p.ID.Tail()
}
