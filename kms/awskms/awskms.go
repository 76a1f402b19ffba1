// Package awskms lets a program use a key in AWS KMS, which a file names in [key.aws_kms]. Import it for that effect:
//
//	import _ "trestle.example/trestle/kms/awskms"
package awskms

import (
	"context"
	"fmt"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/arn"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/kms"
	"github.com/aws/aws-sdk-go-v2/service/kms/types"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/outbound"
)

func init() { keys.AWS.Connect = connect }

type remote struct {
	client *kms.Client
	arn    string
}

func connect(key keys.KMS) (keys.Remote, error) {
	name, err := arn.Parse(key.Key)
	if err != nil {
		return nil, err
	}
	settings, err := loadSettings(context.Background(), key.CredentialsFile, name.Region)
	if err != nil {
		return nil, err
	}
	return remote{kms.NewFromConfig(settings, func(options *kms.Options) {
		options.Retryer, options.RetryMaxAttempts = aws.NopRetryer{}, 0
		if key.Endpoint != "" {
			options.BaseEndpoint = &key.Endpoint
		}
	}), key.Key}, nil
}

// loadSettings takes credentials from nowhere else if a file is named, so that a mistake in it cannot select another identity.
func loadSettings(ctx context.Context, file, region string) (aws.Config, error) {
	// The library renews credentials apart from any request's context, so only its HTTP client can bound that.
	// It adds AWS_CA_BUNDLE only to a client of its own type.
	bounded := awshttp.NewBuildableClient().WithTimeout(keys.KMSTimeout).WithTransportOptions(outbound.Ping)
	if file == "" {
		return config.LoadDefaultConfig(ctx, config.WithRegion(region), config.WithHTTPClient(bounded))
	}
	if _, err := os.ReadFile(file); err != nil { // The library skips a file that it cannot read.
		return aws.Config{}, fmt.Errorf("read credentials_file: %w", err)
	}
	profile, err := config.LoadSharedConfigProfile(ctx, config.DefaultSharedConfigProfile, func(options *config.LoadSharedConfigOptions) {
		options.CredentialsFiles, options.ConfigFiles = []string{file}, []string{}
	})
	if err != nil || !profile.Credentials.HasKeys() {
		return aws.Config{}, fmt.Errorf("%s must have aws_access_key_id and aws_secret_access_key under [default], in UTF-8 without a byte order mark", file)
	}
	return aws.Config{Region: region, HTTPClient: bounded, Credentials: credentials.StaticCredentialsProvider{Value: profile.Credentials}}, nil
}

func (r remote) PublicKey(ctx context.Context) ([]byte, error) {
	reply, err := r.client.GetPublicKey(ctx, &kms.GetPublicKeyInput{KeyId: &r.arn})
	if err != nil {
		return nil, err
	}
	return reply.PublicKey, nil
}

// Sign passes the Keccak-256 digest as one of SHA-256, which has the same length. KMS signs it as it is.
func (r remote) Sign(ctx context.Context, digest common.Hash) ([]byte, error) {
	reply, err := r.client.Sign(ctx, &kms.SignInput{
		KeyId: &r.arn, Message: digest[:], MessageType: types.MessageTypeDigest, SigningAlgorithm: types.SigningAlgorithmSpecEcdsaSha256,
	})
	if err != nil {
		return nil, err
	}
	return reply.Signature, nil
}
