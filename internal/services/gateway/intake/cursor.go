package intake

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
)

// listSealed is list with cursors that only their own account can use, and that it cannot read.
//
// SECURITY: a cursor is a place among the payments of all accounts, so two of them tell how many the others have made.
func (s *Server) listSealed(ctx context.Context, input *listInput) (payments.Page, error) {
	caller := callerOf(ctx)
	if caller.Account == "" {
		return s.list(ctx, input)
	}
	key := sha256.Sum256([]byte(caller.all.Secret + caller.Account))
	box := must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key[:]))))
	if input.Cursor != "" {
		sealed, _ := base64.RawURLEncoding.DecodeString(input.Cursor) // Open finds any error.
		opened, err := box.Open(nil, nil, sealed, nil)
		if err != nil {
			return payments.Page{}, store.ErrCursor
		}
		input.Cursor = strings.TrimRight(string(opened), " ")
	}
	page, err := s.list(ctx, input)
	if page.Next != "" {
		page.Next = base64.RawURLEncoding.EncodeToString(box.Seal(nil, nil, fmt.Appendf(nil, "%-20s", page.Next), nil))
	}
	return page, err
}
