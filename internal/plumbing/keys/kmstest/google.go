package kmstest

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

const (
	tokenPath   = "/token"
	googleToken = "made-up-token"
	googleKey   = "projects/made-up/locations/europe-west1/keyRings/trestle/cryptoKeys/signer/cryptoKeyVersions/1"
)

var serviceAccount = sync.OnceValue(func() *rsa.PrivateKey { return must.Get(rsa.GenerateKey(rand.Reader, 2048)) })

// Google starts a server that speaks Google's REST protocol. It changes the environment, so the test cannot be parallel.
func Google(t testing.TB) *Server {
	ClearEnv(t, "GOOGLE_")                                 // One such setting makes the library ask a real service where the account may be used.
	t.Setenv("GOOGLE_API_USE_CLIENT_CERTIFICATE", "false") // Otherwise the library looks for one in the home folder.
	s := start(t, "key.google_kms", googleKey, serveGoogle)
	private := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(serviceAccount()))}))
	s.Secret = strings.Split(private, "\n")[10]
	s.saveCredentials(t, must.Get(json.Marshal(map[string]string{
		"type": "service_account", "project_id": "made-up", "client_email": "signer@made-up.example",
		"private_key_id": "1", "private_key": private, "token_uri": s.Key.Endpoint + tokenPath,
	})))
	return s
}

// isFromServiceAccount verifies the JWT that a service account exchanges for an access token.
func isFromServiceAccount(form []byte) bool {
	values, _ := url.ParseQuery(string(form))
	parts := strings.Split(values.Get("assertion"), ".")
	if len(parts) != 3 {
		return false
	}
	digest := sha256.Sum256([]byte(parts[0] + "." + parts[1]))
	signature, _ := base64.RawURLEncoding.DecodeString(parts[2])
	return rsa.VerifyPKCS1v15(&serviceAccount().PublicKey, crypto.SHA256, digest[:], signature) == nil
}

func serveGoogle(s *Server, w http.ResponseWriter, r *http.Request, body []byte, fault Fault) {
	w.Header().Set("Content-Type", "application/json")
	reply := func(fields map[string]any) { _ = json.NewEncoder(w).Encode(fields) }
	refuse := func(code int, status, message string) {
		w.WriteHeader(code)
		reply(map[string]any{"error": map[string]any{"code": code, "status": status, "message": message}})
	}
	var request struct{ Digest struct{ SHA256 []byte } }
	switch route := r.Method + " " + r.URL.Path; {
	case route == "POST "+tokenPath && isFromServiceAccount(body):
		reply(map[string]any{"access_token": googleToken, "token_type": "Bearer", "expires_in": 3600})
	case r.Header.Get("Authorization") != "Bearer "+googleToken:
		refuse(http.StatusUnauthorized, "UNAUTHENTICATED", "unknown credentials")
	case fault.Throttle:
		refuse(http.StatusTooManyRequests, "RESOURCE_EXHAUSTED", "too many requests")
	case fault.Deny:
		refuse(http.StatusForbidden, "PERMISSION_DENIED", "permission denied")
	case route == "GET /v1/"+googleKey+"/publicKey":
		reply(map[string]any{"name": googleKey, "pem": string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: s.publicKey(fault)}))})
	case route != "POST /v1/"+googleKey+":asymmetricSign":
		refuse(http.StatusNotFound, "NOT_FOUND", "no such key")
	case json.Unmarshal(body, &request) != nil || len(request.Digest.SHA256) != 32:
		refuse(http.StatusBadRequest, "INVALID_ARGUMENT", "malformed request")
	default:
		reply(map[string]any{"name": googleKey, "signature": s.sign(request.Digest.SHA256, fault)})
	}
}
