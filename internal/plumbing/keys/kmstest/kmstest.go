// Package kmstest serves one key on loopback in the protocol of AWS KMS or Google Cloud KMS. It is written from the clouds'
// API references, and uses neither library. Its settings name its own address and made-up credentials, so a library that is
// given them looks for no others.
package kmstest

import (
	"crypto/ecdsa"
	"crypto/x509/pkix"
	"encoding/asn1"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
)

// Fault is how a server treats one request.
type Fault struct {
	Delay     time.Duration
	Throttle  bool
	Deny      bool
	PublicKey []byte // in DER, to give in place of the true one
	Signature []byte // likewise
	OtherKey  bool   // signs with another key
}

// Server is a KMS with one key. Every second signature has s in the upper half.
type Server struct {
	Table   string // the name of the TOML table
	Key     keys.KMS
	Address common.Address
	Secret  string // a part of the credentials, which must never be shown

	LoseNextLogin atomic.Bool // The next request for an access token gets no reply.

	private *ecdsa.PrivateKey
	handle  handler

	mu       sync.Mutex
	script   []Fault
	requests int
	signed   int
}

// handler speaks one cloud's protocol. It gets each request's body and fault, after the fault's delay.
type handler func(s *Server, w http.ResponseWriter, r *http.Request, body []byte, fault Fault)

func newServer(table, name string, handle handler, private *ecdsa.PrivateKey) *Server {
	return &Server{Table: table, Key: keys.KMS{Key: name}, Address: crypto.PubkeyToAddress(private.PublicKey), private: private, handle: handle}
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var fault Fault
	if r.URL.Path != tokenPath {
		fault = s.nextFault()
	} else if s.LoseNextLogin.Swap(false) {
		fault.Delay = time.Hour
	}
	if service.Sleep(r.Context(), fault.Delay) {
		s.handle(s, w, r, body, fault)
	}
}

// start serves a new key until the test ends.
func start(t testing.TB, table, name string, handle handler) *Server {
	s := newServer(table, name, handle, must.Get(crypto.GenerateKey()))
	listener := httptest.NewServer(s)
	t.Cleanup(listener.Close)
	s.Key.Endpoint, s.Key.CredentialsFile = listener.URL, filepath.Join(t.TempDir(), "credentials")
	return s
}

// ClearEnv empties the environment's variables with that prefix, until the test ends.
func ClearEnv(t testing.TB, prefix string) {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, prefix) {
			t.Setenv(name, "")
		}
	}
}

func (s *Server) saveCredentials(t testing.TB, text []byte) {
	must.NoError(t, os.WriteFile(s.Key.CredentialsFile, text, 0o600))
}

// TOML returns the table that names the key.
func (s *Server) TOML() string {
	return "[" + s.Table + "]\nkey = '" + s.Key.Key + "'\ncredentials_file = '" + s.Key.CredentialsFile + "'\nendpoint = '" + s.Key.Endpoint + "'\n"
}

// Play applies one fault to each of the next requests, and the last to all that follow.
func (s *Server) Play(faults ...Fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.script, s.requests = faults, 0
}

// Requests counts the requests for the key since Play.
func (s *Server) Requests() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.requests
}

func (s *Server) nextFault() Fault {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.requests++; len(s.script) == 0 {
		return Fault{}
	}
	return s.script[min(s.requests, len(s.script))-1]
}

func (s *Server) publicKey(fault Fault) []byte {
	if fault.PublicKey != nil {
		return fault.PublicKey
	}
	ecPublicKey, secp256k1 := asn1.ObjectIdentifier{1, 2, 840, 10045, 2, 1}, asn1.ObjectIdentifier{1, 3, 132, 0, 10}
	point := crypto.FromECDSAPub(&s.private.PublicKey)
	return must.Get(asn1.Marshal(struct {
		Algorithm pkix.AlgorithmIdentifier
		Point     asn1.BitString
	}{
		pkix.AlgorithmIdentifier{Algorithm: ecPublicKey, Parameters: asn1.RawValue{FullBytes: must.Get(asn1.Marshal(secp256k1))}},
		asn1.BitString{Bytes: point, BitLength: 8 * len(point)},
	}))
}

func (s *Server) sign(digest []byte, fault Fault) []byte {
	if fault.Signature != nil {
		return fault.Signature
	}
	private := s.private
	if fault.OtherKey {
		private = must.Get(crypto.GenerateKey())
	}
	raw := must.Get(crypto.Sign(digest, private))
	signature := struct{ R, S *big.Int }{new(big.Int).SetBytes(raw[:32]), new(big.Int).SetBytes(raw[32:64])}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.signed++; s.signed%2 == 1 {
		signature.S.Sub(crypto.S256().Params().N, signature.S)
	}
	return must.Get(asn1.Marshal(signature))
}
