package kmstest

import (
	"crypto/ecdsa"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"regexp"
	"testing"
)

// AWSKey is the name of the key in every server that speaks AWS's protocol.
const AWSKey = "arn:aws:kms:eu-west-1:111122223333:key/1234abcd-12ab-34cd-56ef-1234567890ab"

const awsTable = "key.aws_kms"

// awsScope checks the access key, region and service of a request, but not its MAC.
var awsScope = regexp.MustCompile(`^AWS4-HMAC-SHA256 Credential=MADEUP/\d{8}/eu-west-1/kms/aws4_request,`)

// AWS starts a server that speaks AWS's JSON 1.1 protocol.
func AWS(t testing.TB) *Server {
	s := start(t, awsTable, AWSKey, serveAWS)
	s.Secret = rand.Text()
	s.saveCredentials(t, AWSCredentials(s.Secret))
	return s
}

// AWSHandler is like AWS, for a caller that brings its own key and listener.
func AWSHandler(private *ecdsa.PrivateKey) *Server {
	return newServer(awsTable, AWSKey, serveAWS, private)
}

// AWSCredentials is the text of a credentials file that the servers accept, whatever the secret.
func AWSCredentials(secret string) []byte {
	return []byte("[default]\naws_access_key_id = MADEUP\naws_secret_access_key = " + secret + "\n")
}

func serveAWS(s *Server, w http.ResponseWriter, r *http.Request, body []byte, fault Fault) {
	w.Header().Set("Content-Type", "application/x-amz-json-1.1")
	reply := func(fields map[string]any) { _ = json.NewEncoder(w).Encode(fields) }
	refuse := func(kind, message string) {
		w.WriteHeader(http.StatusBadRequest)
		reply(map[string]any{"__type": kind, "message": message})
	}
	var request struct {
		KeyID, MessageType, SigningAlgorithm string
		Message                              []byte
	}
	switch action := r.Header.Get("X-Amz-Target"); {
	case !awsScope.MatchString(r.Header.Get("Authorization")):
		refuse("UnrecognizedClientException", "unknown credentials")
	case fault.Throttle:
		refuse("ThrottlingException", "too many requests")
	case fault.Deny:
		refuse("AccessDeniedException", "permission denied")
	case json.Unmarshal(body, &request) != nil || request.KeyID != AWSKey:
		refuse("NotFoundException", "no such key")
	case action == "TrentService.GetPublicKey":
		reply(map[string]any{"KeyId": AWSKey, "PublicKey": s.publicKey(fault)})
	case action == "TrentService.Sign" && request.MessageType == "DIGEST" && request.SigningAlgorithm == "ECDSA_SHA_256" && len(request.Message) == 32:
		reply(map[string]any{"KeyId": AWSKey, "SigningAlgorithm": request.SigningAlgorithm, "Signature": s.sign(request.Message, fault)})
	default:
		refuse("ValidationException", "malformed request")
	}
}
