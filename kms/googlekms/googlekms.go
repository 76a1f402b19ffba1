// Package googlekms lets a program use a key in Google Cloud KMS, which a file names in [key.google_kms]. Import it for that effect:
//
//	import _ "trestle.example/trestle/kms/googlekms"
//
// Google's library links gRPC, which adds /debug/requests and /debug/events to http.DefaultServeMux.
package googlekms

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"cloud.google.com/go/auth"
	"cloud.google.com/go/auth/credentials"
	"cloud.google.com/go/auth/httptransport"
	kms "cloud.google.com/go/kms/apiv1"
	"cloud.google.com/go/kms/apiv1/kmspb"
	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/api/option"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/outbound"
)

func init() { keys.Google.Connect = connect }

// remote leaves the protocol's checksums unused, because every signature is verified against the public key and the digest.
type remote struct {
	client  *kms.KeyManagementClient
	version string
}

// authorized returns a client that adds an access token to each request.
func authorized(file string) (*http.Client, error) {
	wanted := &credentials.DetectOptions{Scopes: kms.DefaultAuthScopes(), Client: outbound.NewClient()}
	wanted.Client.Timeout = keys.KMSTimeout
	find, source := credentials.DetectDefault, "find this machine's credentials"
	if file != "" {
		text, err := fsutil.ReadText(file)
		if err != nil {
			return nil, fmt.Errorf("read credentials_file: %w", err)
		}
		source = file + " must be a service account's key in JSON"
		find = func(wanted *credentials.DetectOptions) (*auth.Credentials, error) {
			return credentials.NewCredentialsFromJSON(credentials.ServiceAccount, text, wanted)
		}
	}
	found, err := find(wanted)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	return httptransport.NewClient(&httptransport.Options{Credentials: found, BaseRoundTripper: wanted.Client.Transport, DisableTelemetry: true})
}

func connect(key keys.KMS) (keys.Remote, error) {
	httpClient, err := authorized(key.CredentialsFile)
	if err != nil {
		return nil, err
	}
	options := []option.ClientOption{option.WithTelemetryDisabled(), option.WithHTTPClient(httpClient)}
	if key.Endpoint != "" {
		options = append(options, option.WithEndpoint(strings.TrimSuffix(key.Endpoint, "/")))
	}
	client, err := kms.NewKeyManagementRESTClient(context.Background(), options...)
	if err != nil {
		return nil, err
	}
	client.CallOptions.GetPublicKey, client.CallOptions.AsymmetricSign = nil, nil // These hold the library's retries.
	return remote{client, key.Key}, nil
}

func (r remote) PublicKey(ctx context.Context) ([]byte, error) {
	reply, err := r.client.GetPublicKey(ctx, &kmspb.GetPublicKeyRequest{Name: r.version})
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode([]byte(reply.GetPem()))
	if block == nil {
		return nil, errors.New("the reply holds no public key")
	}
	return block.Bytes, nil
}

// Sign passes the Keccak-256 digest as one of SHA-256, which has the same length. KMS signs it as it is.
func (r remote) Sign(ctx context.Context, digest common.Hash) ([]byte, error) {
	reply, err := r.client.AsymmetricSign(ctx, &kmspb.AsymmetricSignRequest{
		Name: r.version, Digest: &kmspb.Digest{Digest: &kmspb.Digest_Sha256{Sha256: digest[:]}},
	})
	return reply.GetSignature(), err
}
