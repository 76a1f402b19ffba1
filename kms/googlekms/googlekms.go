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
	"strings"

	kms "cloud.google.com/go/kms/apiv1"
	"cloud.google.com/go/kms/apiv1/kmspb"
	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/api/option"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/keys"
)

func init() { keys.Google.Connect = connect }

// remote leaves the protocol's checksums unused, because every signature is verified against the public key and the digest.
type remote struct {
	client  *kms.KeyManagementClient
	version string
}

func connect(key keys.KMS) (keys.Remote, error) {
	options, source := []option.ClientOption{option.WithTelemetryDisabled()}, "find this machine's credentials"
	if key.Endpoint != "" {
		options = append(options, option.WithEndpoint(strings.TrimSuffix(key.Endpoint, "/")))
	}
	if key.CredentialsFile != "" {
		text, err := fsutil.ReadText(key.CredentialsFile)
		if err != nil {
			return nil, fmt.Errorf("read credentials_file: %w", err)
		}
		source = key.CredentialsFile + " must be a service account's key in JSON"
		if len(text) == 0 { // The library would take that for no setting, and use the machine's identity.
			return nil, errors.New(source)
		}
		options = append(options, option.WithAuthCredentialsJSON(option.ServiceAccount, text))
	}
	client, err := kms.NewKeyManagementRESTClient(context.Background(), options...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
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
