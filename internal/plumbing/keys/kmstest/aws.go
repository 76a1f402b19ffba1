package kmstest

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"regexp"
	"testing"
)

const awsKey = "arn:aws:kms:eu-west-1:111122223333:key/1234abcd-12ab-34cd-56ef-1234567890ab"

// awsScope checks the access key, region and service of a request, but not its MAC.
var awsScope = regexp.MustCompile(`^AWS4-HMAC-SHA256 Credential=MADEUP/\d{8}/eu-west-1/kms/aws4_request,`)

// AWS starts a server that speaks AWS's JSON 1.1 protocol.
func AWS(t testing.TB) *Server {
	s := start(t, "key.aws_kms", awsKey, serveAWS)
	s.Secret = rand.Text()
	s.saveCredentials(t, []byte("[default]\naws_access_key_id = MADEUP\naws_secret_access_key = "+s.Secret+"\n"))
	return s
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
	case json.Unmarshal(body, &request) != nil || request.KeyID != awsKey:
		refuse("NotFoundException", "no such key")
	case action == "TrentService.GetPublicKey":
		reply(map[string]any{"KeyId": awsKey, "PublicKey": s.publicKey(fault)})
	case action == "TrentService.Sign" && request.MessageType == "DIGEST" && request.SigningAlgorithm == "ECDSA_SHA_256" && len(request.Message) == 32:
		reply(map[string]any{"KeyId": awsKey, "SigningAlgorithm": request.SigningAlgorithm, "Signature": s.sign(request.Message, fault)})
	default:
		refuse("ValidationException", "malformed request")
	}
}
