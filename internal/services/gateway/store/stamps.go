package store

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	reads "trestle.example/trestle/internal/engine/reading"
)

// A link's ID has its time, eight random bytes, and a code that takes the database's secret. So a copy of the database can tell a
// link that it has lost from one that a ledger has made up, or has brought back from long ago.
const stampAt = 16

func stampOf(secret []byte, link reads.Link) []byte {
	code := hmac.New(sha256.New, secret)
	code.Write(slices.Concat(link.Previous[:], link.ID[:stampAt]))
	return code.Sum(nil)[:len(link.ID)-stampAt]
}

// LinkMaker returns what makes the links of the route's batches.
func (s *Store) LinkMaker(ctx context.Context) (func(previous reads.LinkHash) reads.Link, error) {
	var secret []byte
	err := s.write(ctx, func(t *session) error {
		if t.state.LinkSecret == nil {
			t.state.LinkSecret = []byte(rand.Text())
		}
		secret = t.state.LinkSecret
		return nil
	})
	return func(previous reads.LinkHash) reads.Link {
		link := reads.NewLink(previous)
		binary.BigEndian.PutUint64(link.ID[:], uint64(time.Now().UnixMicro()))
		copy(link.ID[stampAt:], stampOf(secret, link))
		return link
	}, err
}

// madeAt returns the time of a link that LinkMaker has made, and otherwise 0.
func (s *state) madeAt(link reads.Link) int64 {
	if s.LinkSecret == nil || !hmac.Equal(link.ID[stampAt:], stampOf(s.LinkSecret, link)) {
		return 0
	}
	return int64(binary.BigEndian.Uint64(link.ID[:]))
}
