package keys

import (
	"context"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"net/netip"
	"net/url"
	"regexp"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// A signature fails after 8.7 s at most, which is before a signer's feed reports that its step is stuck.
const (
	// KMSTimeout bounds one request, including that for its credentials.
	KMSTimeout = 2 * time.Second
	kmsTries   = 4
	firstPause = 100 * time.Millisecond // It doubles after each try.
)

// kmsAtOnce is modest, because a cloud limits the requests of a whole account.
const kmsAtOnce = 8

// KMS names a key in a cloud's key management service.
type KMS struct {
	// Key is the key's own ARN on AWS, where an alias is refused, or the resource name of one key version on Google Cloud.
	Key string `toml:"key"`
	// CredentialsFile is an AWS credentials file with a `[default]` profile, or a Google service account's key in JSON. Without it,
	// the machine's own identity is used.
	CredentialsFile string `toml:"credentials_file,omitempty"`
	// Endpoint is the https URL of a private endpoint, in place of the cloud's public one.
	Endpoint string `toml:"endpoint,omitempty"`
}

// Remote is one key in a KMS. Each method makes one request, does not retry it, and returns when its context ends.
type Remote interface {
	// PublicKey returns a SubjectPublicKeyInfo in DER.
	PublicKey(ctx context.Context) ([]byte, error)
	// Sign returns an ECDSA signature in DER.
	Sign(ctx context.Context, digest common.Hash) ([]byte, error)
}

// Cloud is a provider of a KMS.
type Cloud struct {
	// Connect is set when the cloud's package is imported, so that no other program links the cloud's library.
	Connect func(KMS) (Remote, error)

	table, pkg string
	keyPattern *regexp.Regexp
	keyExample string
	keyKind    string
}

// AWS and Google are the clouds that can keep a key.
var (
	AWS = &Cloud{
		table: "[key.aws_kms]", pkg: "awskms",
		keyPattern: regexp.MustCompile(`^arn:[a-z-]+:kms:[a-z0-9-]+:\d+:key/\S+$`), // no alias, which can be moved to another key
		keyExample: "arn:aws:kms:REGION:ACCOUNT:key/ID, and takes no alias",
		keyKind:    "the key spec ECC_SECG_P256K1 and the usage SIGN_VERIFY",
	}
	Google = &Cloud{
		table: "[key.google_kms]", pkg: "googlekms",
		keyPattern: regexp.MustCompile(`^projects/[^/\s]+/locations/[\w-]+/keyRings/[\w-]+/cryptoKeys/[\w-]+/cryptoKeyVersions/\d+$`),
		keyExample: "projects/PROJECT/locations/LOCATION/keyRings/RING/cryptoKeys/KEY/cryptoKeyVersions/1",
		keyKind:    "the purpose asymmetric-signing and the algorithm ec-sign-secp256k1-sha256",
	}
)

func (c *Cloud) place(config KMS) place {
	return place{
		name: c.table, named: config != KMS{},
		validate: func() error { return c.validate(config) },
		open:     func() (Key, error) { return c.open(config) },
		create: func() (Key, error) {
			return nil, fmt.Errorf("make a key for %s with the cloud's own tools, with %s; `trestle keys address` then shows its address", c.table, c.keyKind)
		},
	}
}

func (c *Cloud) validate(config KMS) error {
	if !c.keyPattern.MatchString(config.Key) {
		return fmt.Errorf("%s needs a key of the form %s", c.table, c.keyExample)
	}
	if config.Endpoint != "" && !isConfidential(config.Endpoint) {
		return fmt.Errorf("%s endpoint must be a URL that starts with https://, because requests carry credentials", c.table)
	}
	return nil
}

// isConfidential reports whether requests to a URL are encrypted, or stay on this machine.
func isConfidential(endpoint string) bool {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Host == "" {
		return false
	}
	ip, _ := netip.ParseAddr(parsed.Hostname())
	return parsed.Scheme == "https" || (parsed.Scheme == "http" && ip.IsLoopback())
}

// cloudKey is a key that never leaves its KMS. It is safe for concurrent use, and one signature does not wait for another.
type cloudKey struct {
	name    string
	remote  Remote
	address common.Address
}

func (c *Cloud) open(config KMS) (Key, error) {
	if c.Connect == nil {
		return nil, fmt.Errorf("to use %s, this program must import _ %q", c.table, "trestle.example/trestle/kms/"+c.pkg)
	}
	remote, err := c.Connect(config)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.table, err)
	}
	k := &cloudKey{name: config.Key, remote: remote}
	public, err := persist(remote.PublicKey)
	if err == nil {
		k.address, err = addressOfDER(public)
	}
	if err != nil {
		return nil, fmt.Errorf("read the public half of KMS key %s, which must have %s: %w", k.name, c.keyKind, err)
	}
	if _, err := k.Sign(probe); err != nil {
		return nil, err
	}
	return k, nil
}

// addressOfDER parses a SubjectPublicKeyInfo. Package x509 refuses one on secp256k1.
func addressOfDER(der []byte) (common.Address, error) {
	var info struct {
		Algorithm pkix.AlgorithmIdentifier
		Point     asn1.BitString
	}
	if _, err := asn1.Unmarshal(der, &info); err != nil {
		return common.Address{}, errors.New("the reply holds no public key")
	}
	return addressOfPoint(info.Point.Bytes)
}

func (k *cloudKey) Address() common.Address { return k.address }

func (*cloudKey) AtOnce() int { return kmsAtOnce }

func (k *cloudKey) Sign(digest common.Hash) ([crypto.SignatureLength]byte, error) {
	signature, err := persist(func(ctx context.Context) (none [crypto.SignatureLength]byte, err error) {
		der, err := k.remote.Sign(ctx, digest)
		if err != nil {
			return none, err
		}
		var plain struct{ R, S *big.Int }
		if _, err := asn1.Unmarshal(der, &plain); err != nil {
			return none, errors.New("the reply holds no signature")
		}
		return recoverable(plain.R, plain.S, digest, k.address)
	})
	if err != nil {
		return signature, fmt.Errorf("sign with KMS key %s: %w", k.name, err)
	}
	return signature, nil
}

// persist tries again after any failure. Both requests are safe to repeat, so it need not know which errors are passing.
func persist[T any](request func(context.Context) (T, error)) (T, error) {
	for try := 1; ; try++ {
		ctx, cancel := context.WithTimeout(context.Background(), KMSTimeout)
		reply, err := request(ctx)
		cancel()
		if err == nil || try == kmsTries {
			return reply, err
		}
		time.Sleep(firstPause << (try - 1))
	}
}
